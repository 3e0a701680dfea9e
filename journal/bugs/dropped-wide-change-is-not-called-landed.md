# A dropped change to many files is not called landed

Area: Clients

**Found by** a tester of clients. A held change to 70 files was dropped while `land` retried, and the result said `held: false`. So did `wait`, if only the 70th file was dropped.

**Cause.** Past 64 files, only those with a conflict are read back. The call that had signed a change took it that no decision could have come yet, and other calls looked at the first 64 decided files only.

**Fix.** Every decided file is read back, unless the call has itself seen the change published whole.

**Test.** `checks/bugs/tests/clients/dropped-wide-change-is-not-called-landed.py`, `checks/bugs/tests/clients/drop-past-the-64th-file-is-not-called-landed.py`.

**Cost.** A land of over 64 files that is held, or has `each_file`, makes two more reads.
