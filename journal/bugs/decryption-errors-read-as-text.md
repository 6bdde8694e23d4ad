# Element's decryption errors were read as users' text

The tester of files, a model, found it. Twenty-five people whose keys the exporter lacked were reported as a group.

**Cause.** Element writes its error as the event's body.

**Fix.** Such events, and ones that are still encrypted, are left out with a note.

**Test.** `test_what_an_exporter_could_not_decrypt_is_nobodys_text` in tests/records/test_exports.py.
