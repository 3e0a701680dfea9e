# Credentials with spaces around the sign

Area: Working copies

Found by a tester who read the code. An `.npmrc` with `_authToken = abc` landed.

**Cause.** The check looked for `_authToken=`.

**Fix.** Case, spaces and quotes are ignored, and only a value that starts with `${` is taken as filled in elsewhere.

**Cost.** None that is known; not measured.

**Test.** [`npmrc-token-with-spaces-stays-out.py`](../../checks/bugs/tests/copies/npmrc-token-with-spaces-stays-out.py),
`secrets.rs`.
