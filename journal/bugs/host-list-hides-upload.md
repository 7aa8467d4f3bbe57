# `host list` seemed to show no upload

**Found by** an independent test of the commands, by a model.

**How it showed.** After a backup of new data, `CHANGED` and `NEW` both said 0 B.

**Cause.** Data that doesn't compress is counted apart, in a column that was headed `COMPRESSED`. That read as the size of the other two after compression.

**Fix.** The table has the sum under `UPLOADED`, and that column is headed `INCOMPRESSIBLE`. The JSON is unchanged.

**Test.** `the_report_and_the_list_of_hosts_say_where_the_bytes_went`.
