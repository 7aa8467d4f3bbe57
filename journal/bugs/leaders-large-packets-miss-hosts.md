# A leader whose large packets were lost only on the way to hosts kept the lead

This was listed as an open bug, without a test. The expected failure that was written for it passed. The leader does keep the lead, but a
host whose call gets no answer sends its requests through another node, so nothing stops. That was shown in the simulation only.

**Test.** `hosts_work_though_the_leaders_large_packets_are_lost_on_the_way_to_them`.
