# A customer got a stranger's home from another machine

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Two machines were members of one host, and each had a customer with the same user id and home. The server on one offered the other's snapshots, gave out a private file, and replaced the customer's files with the stranger's.

**Cause.** An account's snapshots were chosen by time alone.

**Fix.** An account opens only snapshots whose record names this machine, or a name given with `cairn serve --machine`. A host without members is one machine, so there a name whose backups overlap no other's, and don't follow this machine's, counts as a former name. That keeps a rebuilt machine's restore points, and closes a clone's. A member that is rebuilt needs `--machine`, and each request decrypts the records that it lists.

**Test.** `a_customer_opens_nothing_that_another_machine_saved` and `a_rebuilt_machine_keeps_its_past_and_a_clone_is_a_stranger`.
