# Keeping a side removes all the parts of its rival

Area: Large text

**Found by** a tester of overload and limits. Keeping a small edit against one of 7 MB left the last 9,694 lines of that.

**Cause.** A large edit is a chain of parts, and only the first is a contender. The rest passed for lines that someone had added beside it.

**Fix.** The side of an applied edit goes on through each edit of the same claim that spends its last gap. Who is in the conflict is hashed, and stays as it was.

**Test.** `checks/bugs/tests/large/keeping-removes-all-of-the-rival.py`, and `a_side_that_fits_in_no_answer_is_kept_in_place_of_all_the_parts_of_its_rival`.

**Cost.** No calls or format. Latency was not measured.
