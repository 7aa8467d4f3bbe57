# Are the tests as strict at the release of 0.7.0?

This is an independent review, by a model that wrote none of the changes. It read the changed tests from 6f96b55a to 6b55308a, and four older changes, and ran nothing.
It didn't judge new tests, or the fixes of known issues. [An earlier reading](changed-tests-judged-features.md) covers what came before.

No change is unjustified. Three of the audit's excuses are wider than their reasons.

## Weaker, justified, but wider than needed

| Change | Verdict | Smallest remedy |
|---|---|---|
| `outage.rs` runs a short command again after [the audit's own overlong outage](audit-outlasts-the-patience-of-status.md) | It rests on the audit's clock, and excuses only `no_cluster`, never a wrong answer. But it starts at 7 seconds, while commands promise to wait 10 or 15. It may repeat more than once, and leaves no record. Large faults also strike at once now, and their start counts towards their length | Run again only a command that has waited its time, and count those in the report |
| An order may lapse if clocks were wrong | The promises allow that, and a lapse without such a fault fails. But one wrong clock excuses every lapse of the run. The files' digest is taken after the host's attempt, so an order that lapses halfway may leave anything | Tie the lapse to the fault's time. Unless the host was killed, demand the files from before or the snapshot's |
| Snapshots of `solo-unannounced-` hosts | Cairn decides their content, so no digest can come first. Only three new hosts have the name, and their actors compare rows and files. But any bytes pass in other restores of them, as from the mirror. An invented snapshot passes, and any snapshot of a log may vanish, even the newest | Demand one digest from all restores of a snapshot, and excuse a log's only if a later one is listed |

## Weaker, but justified

| Change | Why |
|---|---|
| A guest's 600 seconds leave out its waiting for a processor | The limit only ends hangs, and the waiting is the kernel's figure. A guest that idles or spins still uses up its time |
| The longest tests may take 90 minutes, up from 40 | It too only ends hangs, and a guest has its own limit. `no_history_breaks_a_promise` is no guest, so its hang now costs that long |
| Guests run both processors on one thread, without random addresses and some drivers and services | It is meant to end [a hang of the emulator](emulator-hangs-at-boot.md), and saves time. There are still two traces to merge, and udev, LVM and the shutdown are real. A race that needs two processors at the same instant can no longer show there |
| `cairn-seal-confirm` waits in the tests until the way to the cluster is open | That way is the harness's own. No guest now boots with its cluster out of reach, after which a backup should read everything |
| The load over two sites goes on while a loss `stops_backups` | A starved host [leaves that state](../release-checks.md) until its next backup. `borne` is demanded before the load, and a backup must end during each fault. Nothing demands that `borne` returns |
| The drill of an interrupted recovery [keeps the log that ends last](drill-keeps-a-log-that-lacks-commits.md) | It always meant to keep a log with every commit, since the limits let another list the trash again. That may now be the leader's. The assertions stand |
| The known issue of the leader's large packets is gone | Its test asserts that a reply was lost, and that a host still backs up and restores. That is one seed of the simulation. The admin's and managers' commands aren't forwarded, so such a path would still stop them, as the manual says |
| The manual must have 5 commands in jobs, down from 8 | The recipes went. The count only guards against a search that finds nothing, and each command is still checked |
| The download of an SQLite database must contain `db-wal`, where it was `www/db-wal` | Archives now begin at what was chosen. The log's rows are still demanded, but its folder isn't |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `seals::only_volumes…` masks the confirming unit | Stricter for the seals, since the comparison can't make up for one that wrongly holds. The same volumes must be read. The comparison itself is left with one test, on ext4 |
| That test keeps udev from the visiting loop device | The device [took the volume's link](visit-took-the-volumes-link.md), which another machine can't. The visit and its crash remain |
| The lab compares a guest by `qemu-img map` | As strict. The map must cover the disk, all data is compared, the rest must be holes or zeros, and the lengths must match. Its test plants wrong bytes in each kind of place |
| The noise of `mirror::disaster` begins with gzip's mark | As strict. The data is as incompressible, and the faults and assertions stand. Without the mark, retention rightly spares a snapshot |
| A downloaded folder unpacks as `out/www` | As strict. It is compared in full at its new path |
| Level 7's `writers.log` was recorded again in aad0fb97 | Allowed, since the level wasn't released. Fifteen lines changed, each outcome is still `Ok`, and no older level's log did. From this release on it must not change |
| The release check deals out the faults, and runs parts and drills at once | As strict. Each kind must still be met, and the planted loss noticed. With `--seeds 0` it can print `PASSED` without the simulation, and says that it left that out |
| The audit's new actors, faults and least rounds, its last try at discarding, and its demand for a stored state | Stricter. A claim that was never tested still fails |
| The waits for udev and for QEMU's prompt, and a boot that ends in emergency mode | They replace races and a sleep with conditions, and fail sooner |
| The tests of refused orders, of MariaDB's copied folder and of TLS keys | They only add assertions. The other edits follow changed signatures or move code |
