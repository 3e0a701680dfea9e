# A keep is refused for a common line

Area: Decisions

**Found by** a tester of decisions, and by every load on a busy file. One function was deleted and another written, and both ended in `Ok(())`. About one keep in twenty was refused.

**Cause.** The count took any text that came and went for a move, unless three new words stood within six lines. Two searches for a cut also took one shared line for a paste.

**Fix.** A text counts only if it came or went with no word of its block's own, or one edit both cut and wrote it. A paste needs much of a block.

**Test.** `decisions/keep-is-not-refused-for-a-common-line-that-nobody-moved.py`. The random stories of functions allow one refusal in 200.

**Cost.** A line that is cut in one change together with others, and pasted in another among new ones, now counts as a new line.
