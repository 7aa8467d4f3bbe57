# The metrics named hosts to anyone

**How it showed.** A caller with no credential read every host's name, and how its jobs went, from a node's port for metrics.

**Cause.** The port had no notion of a caller.

**Fix.** Series with a `host` label need the node's `metrics_token`. Without it, `host_trouble` keeps its name and counts the hosts, so the alerts that users have installed go on firing after the upgrade.
For the same reason a wrong token gets the counts and no refusal.

**Tests.** `metrics_name_hosts_jobs_and_disks_and_satisfy_promtool_the_alerts_and_the_dashboard`, and a test of the alerts without the label.
