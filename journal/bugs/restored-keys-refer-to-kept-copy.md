# A whole MariaDB server came back with foreign keys to the kept copies

**How it showed.** After `cairn db restore --all`, which exited 0, a key from one database to another referred to `cairn-…-old-…`. The restored parent's
deletes no longer cascaded, and new rows were checked against the replaced table. It was found by reading the swap, and then shown by the test.

**Cause.** The loaded child named its parent's live database. InnoDB has every key follow a table that is renamed, so the key went along into the kept copy.
An undo could bring back such a key too.

**Fix.** Before a swap, each key in a staging database is aimed at the table that will be live afterwards.

**Test.** `a_whole_servers_foreign_keys_refer_to_its_restored_databases`.
