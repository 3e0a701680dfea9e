# Undo is right in nine more stories of five to twenty steps

Area: Undo

**Found by** [the account of lines](../account-of-every-line.md), with 50 histories to a seed, and by two scripts. Each of the account's stories is now a short test in `crates/client/tests/lines/undo.rs`.

| Found by | What went wrong | Cause | Fix |
|---|---|---|---|
| `redo-of-a-join-brings-back-no-undone-line.py` | A redo brought back the lines of an undone change in one of its two files. | A decision had joined the change's new file to another. The change's undo was not recorded there, as its lines were out just then. | An undo lists its target in every file where a decision has credited that target's lines. |
| Seed 71010 | Two lines were swapped. | A line came back where the writer of a held line had meant that to go. A merge had since put the held line elsewhere. | Where a held line has been seen on the other side of a line than was meant, that counts first. |
| Seed 71010, lists | A line was lost in silence. | A held undo had struck out a held line. The decision dropped that line's edit apart, so the ledger had no vote on it. | The result names it, as it does where there is a vote. It is not held again. |
| Seed 80013 | Two lines of a list were swapped. | A removed line stays in the gap that an entry named, below the entry. A later hunk replaced the lines on both sides of it, and never met it. | A hunk that removes entries gathers the gone lines that stand among them. |
| Seed 80058 | The undo of a decision left a line. | A held undo counted as carried out, since its mark on the file's name was quiet. | A quiet edit counts only if it gave way to another. |
| Seed 80158 | A moved line was lost. | Two edits moved it. A merge left out the held one's insertion, but its removal counted as taken, since the line was gone. | If an insertion was left out, only those removals count that the decision itself made. |
| Seed 80225 | An entry returned above others. | They stood above a last line with no newline, though they belong below it. The gap above that line is above them in the lasting order. | A line that returns there hangs on the line before it. That costs one more gap to contend for. |
| Seed 80237 | An undone line came back. | An undo in a deleted file counted only once another undo had restored the file. A decision restored it. | If the lines are as it wants them already, it counts at once. |
| `undone-decision-between-two-unheld-files-brings-both-back.py` | The undo was refused. | Such a decision settles no edit, so the undo took it for a plain delete. | An operation that deletes one file and names another in place, at one path, is that decision. |

`undo OP` also split a change if a file had been moved again, or its old path was taken. It now refuses, as it does for rewritten lines, and `undo OP .` takes the part.

**Wrong guess.** Seed 72015 was listed as an undo that brings back a removed line. The undo was right. A change that lands file by file can be several operations, and the account knew only one of them, so it missed that an undo by author had taken back the kept side.

## The account

It had passed over any newline that a list gained, and over the place of any last line without one. It now computes the one tree that is right.

| Case | What it expects |
|---|---|
| An entry's own operation ended the last line | Just that file has just that newline after the undo. |
| Two edits crossed, so that entries stand above an unfinished last line | Only those pairs of lines have no order yet. Once the line is ended it is above them, and no undo takes its newline away. |

The second state was behind seeds 80133, 80225 and 81029. It arises when an undo brings back an unfinished line, or when a neighbour's edit displaces the one that ended it. [A new rule of reduction](../a-lent-newline.md) has since ruled it out, and the account no longer allows it.

With seed 81093 it called the refusal of a stale keep wrong. The kept delete had since been ended, by a restore that waited for its path, and the account compared only trees.

## The next 410,000 steps

Seeds from 82000 and from 83000 then failed six times. Five more, from 90000 on, failed after those were fixed, for older causes. The stories are tests in `lists.rs` and `undo.rs`.

| Seed | What went wrong | Cause | Fix |
|---|---|---|---|
| 83105, lists | A redo's lines were there twice, once a late decision had displaced the undo. Two undos of one removal could double them too. | A line that returns above an entry spends that entry's gap. So it did not need its remover, and did not contend with an undo that had not seen the entry. | The trace names the gap that the removal left, and every return spends that too. |
| 83089, lists | A line came back below one that it had been above. | It hung on an entry that stood above a last line with no newline. The fix of 80225 covered only the last gap. | In a file that has had entries and lacks its newline, any returning line hangs on the line before it. Other files no longer pay for that. |
| 90017, lists | Two lines were swapped. | A line that returns above an entry is below all older gone lines in the lasting order. | A gone line does not pass a copy whose original is above its own. |
| 90013, lists | A line was ended with `\n` among new lines with `\r\n`. | The list's one old line had no ending to go by. | The new lines then show it. |
| 91063, new files | A redo lost the lines of a held new file, and said so. | Two undos had taken back the decision that joined it to another. Undoing the first dropped its held copy, while the second kept the lines out. | The copy stays held if the undo leaves anything in a file that its lines were carried into. |
| 91147, new files | The same. | The redo could not give the kept file its path, and dropped the held copy all the same. | The same rule. |
| 83118, moves | Undoing a kept move of a held line lost the line, and said so. | The line had never been in the file, so the trace has no place for it. | It comes in where its replacement is, or beside the lines that it was written with. |

For 83105, naming the remover in `keeps` would have ended only the first half, and `keeps` marks an undo's held copies as well.
**Wrong guess.** 83118 had been put down to the account.

Four were the account's mistakes.

| Seed | Its mistake | What it now expects |
|---|---|---|
| 83181 | It ended a list's last line first, and so never saw that entries had crossed it. | Both: the line is ended, and above them. |
| 83010 | It forgets a line's order while that is held, and then called its first place wrong. | The undo of a move may give that line an order which it has had. |
| 91113 | It took a late merge for the remover of a line that had come since its read, and that it had only displaced. | Such a line may come back, if it was still in a conflict. |
| 82020 | It did not know that an undo's copy replaces the held lines that its original did. No side shows those. | To keep the copy is to be without just those lines. |

## Gone lines in the wrong gap

A gone line is kept in a gap, which need not be its place in the lasting order. Two hunks took the gap for the place. The stories are tests in `lists.rs`.

| Seed | What went wrong | Cause | Fix |
|---|---|---|---|
| 92373, lists | An entry returned above earlier ones. | It was removed while it stood above an unfinished last line. When that line was ended, the standing entries went below it, and the gone one stayed above. | A hunk that ends or removes such a line puts the gone lines that belong below it there. |
| 94021, lists | A line returned below an entry that it had been above. | It was kept in the gap below two entries. A hunk replaced the second entry and the next line, and counted it among the lines that it replaced. So it never passed the first. | A gone line that belongs above all that a hunk removes is not bound to that hunk's lines. |

Seed 92617 was the account's mistake. It expected `\n` after a list's only line, where the new lines have shown the ending since 90013. It now expects theirs.
**Wrong guess.** That seed had been put down to how the account finds the ending's operation.

## An undo that counted from too early

In seed 95088 a keep put back an undone author's lines, and the undo of an earlier merge then brought back another of them. It needs no list, and is a test in `undo.rs`.

The count places an undo at its own edit, or at an equal one that applied in its place. This undo had also held an edit again, and that copy was dropped for its equal rival, which was older than the undo's targets.
So the undo was placed before them, and a count that began at the merge never met it. An equal edit now places an undo only if it follows every decision that the undo took back.
**Wrong guess.** It had been put down to the account, since the keep had overruled the undo there. But the keep never showed that line.

## An undo that a restore finishes

An undo that finds its file deleted leaves the lines, and the undo that restores the file takes them back for it. Seed 92162 showed one fault in that. Reading the code suggested two more, and a short story proved each.

| What went wrong | Cause | Fix |
|---|---|---|
| Seed 92162: after a second restore, undoing the first again brought back an undone line. | The count placed the finished undo when it was made, and so took the file to have lacked the line from then on. | It counts from the restore that finished it. |
| Undoing a restore brought back an undone line, if the file stayed for others' work. | The lines go back to wait for the next restore, and none comes. | If the file stays, this undo finishes the earlier one in its turn. |
| An undo by author restored a file, and an earlier undo of one of its edits was then undone. The line came back. | The restore's list did not tell its own targets from those that it had finished. | The latter have rows of their own, without `took_lines`. Lists from before are read as they were. |

The account can miss the last two: it asks nothing of an undo that has said that its file is deleted, or whose file has been restored.
To keep the lines out even when the undo of a restore deletes the file again was not built. By reading, they would be lost if the first undo were then undone.

Seed 94073 was the account's mistake. A lost decision was kept, which only carried one author's lines, and that author was then undone. The rival's lines return, as the manual says.
The account followed a lost decision to the edits that it settled, but not through a second one. It now goes by the lines that were kept: the rival's may return only if the undo takes back all of those.

Seed 92162 then failed on a right refusal. A held change was kept from an old read, and a file had since come to a path where it needs a directory. The account now accepts that, if the file was not there at the read.

## A contested line that is neither in the tree nor held

In seeds 96117 and 96121, a decision put a held line beside an entry, and was undone. `woven_base` took back the undo and not the decision, so `--all` took the line for one that somebody had removed. It now takes back both.

Seed 95117 needs no list. Only the first undo of a decision copies what that settled, and a second undo relies on the copy. The copy went when its own undo was undone, while the other kept the lines out.

`crates/client/tests/lines/owed.rs` tells nine stories of that kind, each with four shapes of change and three decisions.

| Option | Result |
|---|---|
| Each file spares a copy whose decision stays undone (`1dd27a34`) | It ends the seed, but 32 of the 108 cases fail. It knows no copy of a change to several files, and makes none if only the second undo counts again. It also holds an edit twice if an older copy returns. |
| Make a new copy whenever the decision stays undone | Not built. By reading, it opens again what somebody has decided since, and doubles a copy that stays. |
| Look at every copy, once all files are planned | Chosen. All 108 pass, with the three fixes below. |

An edit needs nothing if one of its copies stays held, is held anew, or has a decision that stands. Otherwise the undo is planned again and spares a copy, or makes one if none is left.
This is in `crates/edit/src/plan/reopened.rs`. Only the undo of an undo pays for the reads, and only if a decision in its files stays undone.

| The stories also showed | Cause | Fix |
|---|---|---|
| When only the second undo counted again, a kept new file stayed, or the file that it had displaced stayed out. | Lines go by all undos that stand, but names only by the targets. | A name edit that becomes undone in this way counts as a target. |
| When both undos were undone, the copy stayed held, and a new file stayed out. | Both were the first undo's work, which had had to stay. | The undo of the last undo takes back such an earlier one again. |
| Undoing a decider who had undone the decision held the edit twice. | An old copy stayed whenever anything was left in its file. | It goes if the undo makes a new one. |

**Wrong guess.** The lists of targets alone do not say what stands undone. A restore also lists the targets that it finishes for others.

## A kept removal whose line is back elsewhere

After [the replay of lists](../gone-lines-in-lists.md), 97 of 100 seeds from 99000 passed, with 99,584 steps. None of the other three swapped lines.

In 99092 and 99098 a keep left a line that its side had removed. An undo had brought the line back beyond an entry, so it stood outside the stretch that the side changes. A keep now takes such a line out wherever it stands in the lines that were read.

With 99024 the account did not know the manual's refusal to keep a change that is built on another held one. It now decides that one first, as advised.

## A held undo that is taken with its own copy

Of 100 seeds from 99200, with 101,668 steps, only 99259 failed. The undo of a decision was held, and so was the edit that it held again. `--all` took both, and the undo's removal of the decision's lines also removed those of the copy.
Such a removal is no choice against the lines. They are now spared if another edit of the same operation offers them, and nobody else removes them. To put that rule in `kept_meanwhile`, which goes by the undo's own operation, did not end the story.

## Still open

Before the fixes of gone lines and of restores, seeds from 92000 passed 539,000 steps and three failed, and seeds from 94000 passed 91,000 and two failed. Those five are ended.

About 290 more seeds of lists, from 95000 and from 96000, then passed 285,000 steps, and ten failed. Those are ended too, and `ended-stories.jsonl` replays all but 95088.
Each repair of order had exposed more seeds. [A replay of the list](../gone-lines-in-lists.md) has replaced those repairs, and ended seeds 95094, 96076, 96136 and 97212.

With seed 95134 the account did not know a refusal: a change cannot be kept while its file has lost its path. It now decides that conflict first, as advised.

A struck held line comes in only if the decision put in some line of the striking edit, or of the hunk that it struck from. Otherwise nothing shows whether the two were taken or dropped, and the result names the line.
That is so in the lists of seed 71010. A merge by hand closed both an edit and its held undo, and left the lines as it would have by dropping both. To bring the line in could overrule that decision. History has it.
