# A large held edit can be kept

Area: Large text

**Found by** a tester of overload and limits. An edit of 52 MB could never be kept, and from 19 MB on that depended on ids.

**Cause.** Each part's side repeats the parts before it, so the sides outgrew an answer. One side alone can, too.

**Fix.** Edits that others are built on are served last. If a side is still omitted, the decision asks for sides as spans with no text, and takes the text that it needs
from the operations.

**Test.** `checks/bugs/tests/large/held-edit-can-be-kept.py`, and `a_side_that_fits_in_no_answer_is_kept_in_place_of_all_the_parts_of_its_rival`.

**Cost.** A new variant on the wire, `WantedConflicts::Spans`, which nodes must know before clients use it. Only a decision on a conflict with an omitted side pays: a
second read, and the operations. Not measured.
