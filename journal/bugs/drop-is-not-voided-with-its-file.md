# A drop is not voided with its file

Area: Whole changes

**Found by** the simulator, once it excused only the `Void` of a change that was split. After a `regional` heal, a decision that had only dropped edits was voided, so its conflict opened again.

**Cause.** One of its files had gone to the other side. A node voided every claim with an edit there that the winner had not seen, even one that changes nothing.

**Fix.** It spares a claim that only drops in that file.

**Test.** The simulator's check of Lasting. No story shows it by itself, and the cause is inferred from the code. The simulator has since seen drops voided again, [not traced](simulator-after-narrowing-its-excuses.md).

**Cost.** One read of those claims at a heal.

**Mended later.** A drop that had been listed again in a later attempt was still voided, since only a claim's own edits were looked at. The node now reads those that an attempt lists.
The simulator had excused any `Void` of a change that another decision had overtaken. Without that excuse it met this five times in 6,500 `regional` runs.
