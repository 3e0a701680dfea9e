# A test gets its queue's key and passwords from variables

Area: Branches and review

**Found by** a tester of guards. The key came in Base64 within other text. A proxy's password went into history with a failed test's output.

**Cause.** A test got every variable but those that were exactly the key.

**Fix.** It gets a list of common ones, and those that `--allow-env` names. None has the key, in any form that the guard for secrets knows. Passwords and named values are blanked in the recorded output.

**Test.** `checks/bugs/tests/branches/test-gets-no-variable-with-the-key-in-base64.py` and `checks/bugs/tests/branches/failed-test-records-no-password-of-its-proxy.py`.

**Cost.** A test that needs another variable must be given it.
