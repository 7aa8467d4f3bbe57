# Which jobs were due was decided only at a run's start

**How it showed.** Two overlapping runs of `cairn run --due` both ran a job in one period. A job whose hours ended while it waited for another was reported as failed, with exit 4. An independent test, by a model, found both.

**Cause.** A run read the timetable once, and later wrote its stale copy back.

**Fix.** When a job's turn comes, the run locks it, reads the timetable again, and asks again whether it is due.

**Test.** `jobs::timer::whether_a_job_is_due_is_decided_when_its_turn_comes`.
