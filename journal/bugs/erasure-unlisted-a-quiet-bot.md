# Erasing an impostor took a quiet bot off the allowlist

**Found by** a tester, a model, who attacked [an earlier fix](erased-nick-stayed-in-reasons.md). Somebody showed a listed bot's
name as a nick and was erased, and the bot was no longer hidden.

**Cause.** Every nick left the allowlist unless a retained record showed that it was another's name. A quiet bot has none.
A name that the person had renamed to, or had taken after a freeing, went the same way.

**Fix.** An entry notes the chat's time at which it was made. A word that was listed before it was theirs was not listed for
them, so it stays, and the command says so. The nick that the operator gave still goes.

A tester of this, a model, found that her own nick stayed once the messages from before its entry had expired. So an entry of up to eight names also
notes which of them were nicks then.

A bot that has never spoken, and is listed while somebody shows its name, looks exactly like that person's nick being listed.
Its entry goes, and the command says that too. Keeping every nick was rejected, since it leaves the person readable.

**Test.** `test_a_quiet_bot_stays_allowed_when_somebody_who_showed_its_name_as_a_nick_is_erased` in
`tests/erasure/test_finding.py`.
