# A send after a cancel lands

Area: Whole changes

**Found by** a tester of the clients. A change that was sent again at once after a cancellation was held, with no rival.

**Cause.** The repeat left the claim to the cancelled task, which was still registered as its driver.

**Fix.** A second task waits until the first has let go, and then drives the claim itself. That replaces the state in which a task could only watch.

**Test.** `checks/bugs/tests/whole/send-after-a-cancel-lands.py`.

**Cost.** None.
