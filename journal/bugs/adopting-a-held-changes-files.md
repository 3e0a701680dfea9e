# Adopting a held change's files

Area: Decisions

**The problem.** Keeping a held change settled each `Create`, and made the file again with credited lines. All that followed had to find that second file by its credits, or by its name if it was empty.
Four scripts showed where this failed. Two keeps gave two files, a working copy landed its file a second time, and two undos listed no target there.

**The choice.** A keep lists the `Create`, which reduction has always allowed, and puts a `Name` edit of its own on it. [Formats](../../docs/formats.md#adoption) has the rule.

| Option | What came of it |
|---|---|
| List every edit that still fits | Not built. An edit of an existing file has no id to save. One operation would have edits that are applied and others that are settled, and the keep would have no step in those files. Undo, notices, copies and the import all know a kept edit by its decision. |
| List only the `Create` | Not built. Two keeps would both land, and a keep after the first was undone would land with its file deleted. Undo would need another record of who had kept it. |
| List the `Create`, and name the file | Chosen. Two keeps spend one slot. The name has the path that a directory move gives, and an undo finds the keep in the file's trace. |

**Its cost.** The keep's name is the rival of a later held move or delete of that file. A script showed `--all` refusing those as "different names". Decisions now pass over that name.

**Who may list another's edit.** The check is in admission, and not in the trial. A view tries only the files that a claim names, so it cannot see one that was left out.
And a listing does harm before any trial: an edit belongs to the oldest claim that lists it, so a backdated one would split the held change's conflict.

**Undo.** In an adopted file, undoing the keep also undoes the creation, and lists both. The change is then held again as a copy, as after a drop, so a second keep adopts that copy. A redo restores the first file.
Holding a name that restores the same file was not built. It needs a second way for a file that others have written in, and its conflict would show no lines.

**What still makes another file.** A decision that joins two files, and a `Create` that waits in no claim. Those, and the keeps that 0.3 stored, are followed by their credits as before.
A held edit of a file that was joined to another now follows it too. Undoing that edit alone restores what it removed only if its decision took nothing else.

**Tests.** `crates/client/tests/lines/adoption.rs`, and a mix of the account of lines in which two changes in three add a file.
That mix failed 2 of 288 seeds, in 354,000 steps, and both are mended. In 80147 the undo of a second keep left the file: a copy's lines are credited to their first writer, so its `Create` must be traced.
In 80247 a redo left a line out of a restored file, and did not say so.
