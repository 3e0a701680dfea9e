# The time of CI

**Problem.** `.ci/run` took 19.7 minutes on 32 cores. Its log gives each part's time, and shows that most cores were idle for over half of that.

| Phase | Seconds | What was idle |
|---|---|---|
| Three builds side by side | 293 | The tests were built after 128 s, and waited for the release build, which they do not use. |
| The tests on 16 cores, and the scripts on the other 16 | 476 and 469 | |
| Eight loads, one after another | 459 | The largest is sized for 14 cores. |

## Options

The gains are worked out from that log. None was measured by itself.

| Option | Gain | Chosen |
|---|---|---|
| The loads run in two rows, each on its own 16 cores | About 220 s | Yes. Each keeps its size, and the two largest are in one row. The rows share the disk. |
| The tests start once they are built, and the other builds have the lowest priority. The scripts take over the tests' cores afterwards. | About 60 s | Yes. No core has more scripts than before. |
| pytest deals the loads to two workers | About 160 s | No. Each worker reserves its next test early, so three of the longest fell to one. |
| More scripts to a core | Not known | No. Many have limits on time, and two have failed on a machine that was busy with other work. |
| The longest scripts first | At most the longest script's time | No. It needs a list of times that someone keeps up. The log now names the slowest twenty. |
