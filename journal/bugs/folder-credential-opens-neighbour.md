# A customer's credential opened the neighbour's data

Found by an independent test of the known bugs of hosts, by a model. Two scripts show it: `folder-credential-opens-neighbour` and
`folder-credential-opens-neighbours-listing`. A new `c1002` was stored as changes to `c1001`.

**Cause.** Any folder whose name differed only in digits served as a new folder's forerunner.

**Fix.** Nothing is compared with an entry of another owner. A neighbouring folder serves only if its name differs in a date, or if it is
gone, since accounts may share an owner.

**Cost.** A folder that changes its owner is read again. A new `release-42` beside `release-41` gets no patches. What was stored so before
stays until its patches and amendments expire.

**Test.** `a_new_account_rests_on_nothing_of_its_neighbours` in `host/backup/src/tests/privacy.rs`.
