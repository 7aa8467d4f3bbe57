# A new credential replaced somebody else's keys

**Found by** an independent test of the admin's commands, by a model.

**How it showed.** `host add web2 --out web1.toml` silently made that file the credential of `web2`. A copy of `node.toml` was replaced just so.

**Cause.** Only an admin's credential was looked for.

**Fix.** A file that has keys is replaced only by a credential of the same host or operator. It is read line by line, so that a spoilt one is still known, and can still be replaced by its holder's.

**Cost.** The members of one host can't be told apart by their files, so one's still replaces another's.

**Test.** `lost_settings::a_credential_is_written_only_over_one_of_the_same_holder`.
