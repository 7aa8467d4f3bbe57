# In a mirror, a reused name's `latest` was its former holder's

Found by a reading of the code, by a model.

**How it showed.** A new host with a removed one's name listed and opened that one's snapshots with `--mirror`.

**Cause.** Rows were chosen by name alone.

**Fix.** The commands leave out the snapshots of a name's former holders, also for a newcomer that the mirror hasn't heard of. The admin still reaches them by id. As with a revocation, only the bucket keeps another program out.

**Test.** `mirror::keeping::a_reused_name_finds_nothing_of_its_former_holder`.
