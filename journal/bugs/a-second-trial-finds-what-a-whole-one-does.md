# A second trial finds what a whole one does

Area: Whole changes

A trial that has taken long is followed by a second, of only what has changed meanwhile. A random test held that against a whole trial at the same cut.
Of 332 obstacles that had newly come in a claim's way, it missed 26. The claim could then have been published over them.

**Causes.**

- It asked whether a file's lines or path had changed. But a keep, a decision or an edit that lost changes neither, and can still make a claim stale or have it displace an edit.
- It tried paths only if some file had changed its place. While it looked at the whole repository, that was nearly always so. Once it looked only at the claim's own files and
  at those which contend for a path, the move of a directory no longer saw a file that had just been created there.

**Fix.** It goes by patches, and not by their effect. A file is tried again if either track has gained anything but a pending claim. Paths are, if that holds of the name of one of
the claim's files, of one that contends for a path, of a note, or of a file beneath the claim's own notes. No file is reduced to tell.

**Tests.** `late::a_second_trial_finds_an_obstacle_whenever_a_whole_one_does` and `rivals::a_second_trial_of_a_move_…` in `crates/view/tests`.
