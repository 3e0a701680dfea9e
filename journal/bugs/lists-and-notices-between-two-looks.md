# Lists and notices that were put together from two looks

Area: Watches and history

**A list of one's own conflicts had a stranger's.** The benchmark saw it under overload. A list finds a held change by the caller's files, and then fetches its other files by id.
That fetch could leave out files in which the conflict had closed since, and it replaced the first answer. So while a decision was half indexed, the file that named the caller could be missing.
Such a conflict is now read from its attempts' own files, exactly at the cut, and the two answers are joined.
`watches/mine-has-no-strangers-while-a-change-is-decided.py` shows it on 0.3.0 in about one list in twenty.

**An edit that was held and came back between two updates got no notice.** Notices compared the two ends, and added the decisions between them. An edit also comes back when its rival gives way, with no decision.

- A node now tells of each edit that it has seen stop waiting.
- A catch-up replays the packs between its cuts one by one, for the last 512 links of each track. That nearly doubles its cost. The node's kept notices alone would be cheaper, but a restart loses them.
- No track shows a contest over a path, so one that came and went is taken from those notices, and is not told after a restart.

A hold that exists only in another node's order of packs is not told, nor is that of a claim's edits. The tests are in `client/tests/lines/notices.rs`, and both fail without the fix.

**A conflict had one file's path and another's text.** An outline showed the first contested file by id, and its sides the first by path. Both now go by path, and the sides keep to the file that was shown.
The outline of a change to over 64 files may show one that is not contested, and Python then gives it no `text`.
