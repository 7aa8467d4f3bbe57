# A customer got a stranger's home from another machine

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Two machines were members of one host, and each had a customer with the same user id and home. The server on one offered the other's snapshots, gave out a private file, and replaced the customer's files with the stranger's.

**Cause.** An account's snapshots were chosen by time alone.

**Fix.** An account opens only snapshots whose record names this machine, or a name given with `cairn serve --machine`. A first fix also took any machine whose backups overlapped no other's for a former name. An independent test by a model showed that a retired clone passes for one once older snapshots expire, so that guess went. A machine that is rebuilt or renamed needs `--machine`, and each request decrypts the records that it lists.

**Test.** `a_customer_opens_nothing_that_another_machine_saved`.
