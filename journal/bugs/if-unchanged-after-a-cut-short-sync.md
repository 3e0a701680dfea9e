# `--if-unchanged` after a sync that was cut short

Area: Working copies

Found by a tester of working copies and Git. `land --if-unchanged` landed an untested tree after a killed sync, and after the conversion of an old
copy.

**Cause.** Only files that a sync chose to leave were noted as missed.

**Fix.** So is each file whose step is not taken, or that a clone could not write. A converted copy rests on the oldest cut at which it has any file.

**Cost.** Until its first sync, a converted copy may name files as changed that it has.

**Test.** [`if-unchanged-after-conversion.py`](../../checks/bugs/tests/copies/if-unchanged-after-conversion.py),
[`if-unchanged-after-killed-sync.sh`](../../checks/bugs/tests/copies/if-unchanged-after-killed-sync.sh).
