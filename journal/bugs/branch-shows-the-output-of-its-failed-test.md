# A branch shows the output of its failed test

Area: Whole changes

**Found by** a tester of reports. `ogv branch NAME` showed only "exit status: 1".

**Cause.** It printed the first line of each test and review.

**Fix.** It prints all, with later lines indented.

**Test.** `checks/bugs/tests/branches/branch-shows-the-output-of-its-failed-test.py`.

**Cost.** None.
