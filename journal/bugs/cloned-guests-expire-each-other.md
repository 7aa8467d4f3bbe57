# Two guests with one UUID expired each other

Found by an independent test of virtual machines, by a model.

**How it showed.** A job saved a guest and its clone into one series, and the rules left one of them no snapshot.

**Cause.** A guest was known by its UUID alone.

**Fix.** A job of QMP sockets first asks all guests. Of those that share a UUID, the one that its series was last saved for keeps that, and
the others go by their names too, from then on. Clones that no run of a job ever sees together still look like one guest that was renamed.

**Test.** `hypervisors::guests_that_share_a_uuid_have_a_series_each_even_when_one_is_away`.
