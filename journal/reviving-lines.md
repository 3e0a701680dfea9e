# Bringing a line back only once

## The problem

Taking a held edit restores lines that its rivals had removed, and so does an undo. The simulator found two concurrent decisions that
each restored one line, in different gaps. They did not contend, so the line stood twice with no conflict. Reduction was right: settling
makes an *edit* land once, and nobody settles the writer of a restored line.

A random test of rival decisions, undos and edits passed its first 400 seeds, and then failed in three of six batches of 2,000.

## Options

1. **Excuse it,** as the simulator's check first did. It is a wrong file under defaults.
2. **Make restoring a line spend a slot of its own.** Not built: it changes the rule, and a line may be deleted and restored many times.
3. **Have the clients contend.** Chosen. A decision that restores a line replaces its whole stretch, not only the least diff. The stretch holds
   every live gap that descends from the line's removal, so any other revival spends one of them. An undo also spends the gap at each place where
   the line once stood.

Three of the next 40,000 seeds still failed, with no race at all. An undo had moved a line, and a later decision took out the half that removed it
and left the half that placed it. I first guessed that a held undo was being taken, and that repair changed nothing. A decision now leaves out any
line that stands elsewhere in what it read. All 40,000 pass.

## Decisions from a range of lines

`ogv resolve` reads only the lines around a file's conflicts, so it did not see that a line which a held undo brings back stood elsewhere by
then. A test showed it twice. Keeping all or merging now needs the whole file if a held edit copies lines, which only undos and imports do.
`Draft::take` on a range is still blind in that way. Every interface gives it the whole file; only the load generator, which moves no lines, does not.
