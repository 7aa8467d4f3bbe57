# The loss of a pack that collection wrote held up every commit

**How it showed.** Collection moves chunks without knowing whose they are, so any snapshot may need a pack that it wrote. After such a loss every
commit waited for the assessment, which marks the whole store. A backup of files gave up after ten leases and looked up all of its parent, and an image was then read whole.

**Options.**

| Way | Verdict |
|---|---|
| Commit at once | It could confirm a backup that doesn't restore |
| Note whose chunks each pack holds | Other hosts reuse them, so in time every host is noted |
| Make the second pass at once | Built earlier, and left out. The fleet would look up all 60 billion chunks |
| **List the lost chunks, and let each host search its parent** | Chosen |

**Fix.** Before it marks, the assessment passes once over the index, and the leader keeps the prefixes of the chunks in lost packs. A backup whose commit is refused
fetches them, and walks its parent's trees, which it has in its cache. If it meets none, it commits. Otherwise it waits for the verdict as before.

That is exact for a parent that this ledger saw committed, since all its chunks were then in sound packs. An inherited one gets no list.

**What is left.** Commits still wait for that one pass, which wasn't timed at the target's size. There is no list if the index has lost a lost pack's entries too, or for more than 262,144 chunks.

**Test.** `losses::a_bystander_does_not_wait_after_the_loss_of_a_pack_that_collection_wrote` holds the mark up for good. What is left has an expected failure,
`losses::a_bystander_does_not_even_wait_for_the_list_of_the_lost_chunks`.
