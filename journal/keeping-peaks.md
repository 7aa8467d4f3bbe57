# Keeping the peak of a path that shrinks

**The problem.** A path is flagged once it has under a quarter of its peak. By then the rules may have expired the peak. Release 0.6.0 kept it if the fall looked like a decline, by three tests, and [each test left a gap](bugs/decline-with-pauses-expires-peak.md).

**The rule.** A flagged path should still have its fullest snapshot of the last 90 days, however it shrank. Nothing tells the first night of a decline from tidying, so the peak is kept from the first fall.

| Option | Extra snapshots | Why not |
|---|---|---|
| Keep the fullest one only once the path is flagged | None | It has expired by then |
| The exact fullest of a sliding window | Every night of a steady decline, up to 90 for each path | It overrides the policy |
| Only the highest peak, for 90 days | One | A decline that begins on day 85 loses its start on day 90 |
| High-water marks in the clear | In a prototype's model, 0.4 for 10 paths and 40 for 1,000 | It promises only half of the peak |
| **The peaks since this quarter and the last began, and the highest** | At most three by size in the seeded test | Chosen |

A peak stays through the quarter after that of its last new low, so a decline of a year still keeps its start.

**What it costs.** A path that was tidied once keeps one more snapshot for 90 to 180 days, which 0.6.0 avoided. A job with a thousand paths has a peak on every night, so only the 32 deepest stay. A shallow decline among more than that is still a known issue.
