"""Search of the sealed messages, the conversation around one, and what is known of an account."""
