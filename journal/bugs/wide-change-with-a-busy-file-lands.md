# A wide change with a busy file lands

Area: Whole changes

**Found by** a tester of the fixes to nodes. A change to 40,000 files, one of them edited five times a second, was made again 24 times and then held. Release 0.4.0 landed it in 8 s.

**Cause.** [Our own fix](long-trial-of-a-wide-change-displaces-nothing.md) tried the busy file again after each long trial. By then the 500 ms in which a remade edit may displace another were over.

**Fix.** A remade edit may displace those that land during its trial, if that takes at most a second.

**Test.** `checks/bugs/tests/whole/wide-change-with-a-busy-file-lands.py`.

**Cost.** If every trial takes longer, such a change is still held. We prefer that to displacing an edit that has long landed.
