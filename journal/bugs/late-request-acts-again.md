# A request acted again after its command had ended

Scripts: `late-request-acts-again`, `late-drain-acts-again`. Found by an independent test of a record of clients'
requests, by a model.

**How it showed.** A client's link dropped just as it sent a request. It asked again and exited with 0, and seconds
later the kernel delivered the first copy. A late `gc --grace 0s` destroyed what had been forgotten since, a late
`forget` undid an `undelete`, a late drain undid its cancellation, and a late opening showed as a failed backup.

**Cause.** Only a writer's commands could be told from their repeats, and a connection that was given up went on
sending.

**Fix.** Each change carries a ticket that counts once, and only with the leader that issued it (rule 41). The leader
remembers the nonces of writers that their owners have ended. An abandoned connection is reset. A change costs two more
round trips.

**Test.** `changes::a_request_that_arrives_again_undoes_nothing_that_came_after_it` and
`changes::a_request_to_open_that_arrives_after_its_backup_opens_no_writer` in the simulation.

Releases before 0.4.0 send no ticket, so their commands could still act twice. From 0.5.0 the leader refuses a change without one,
and says to upgrade: `old_programs::a_change_without_a_ticket_is_refused`.

The nonces are in the leader's memory, so a
late opening that meets a new leader still opens a writer, which is evicted after a lease.
