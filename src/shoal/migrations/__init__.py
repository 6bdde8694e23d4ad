"""Brings what earlier releases stored up to today's formats, so that no other code need know of them.

`steps` has the table, and `running` carries it out. See journal/migrations.md.
"""
