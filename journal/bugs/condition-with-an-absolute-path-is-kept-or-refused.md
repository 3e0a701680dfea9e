# A condition with an absolute path guards nothing

Area: Clients

**Found by** a tester of Python. With a path on a disk, a backslash or brackets in `within`, a stale change landed.

**Cause.** The check for patterns knew only `*` and `?`, and came after the leading slash was dropped.

**Fix.** It looks at the path as typed, and knows those forms too. I tried the same for rules, but `app/[id]` must be open to protection before it exists, and `protect` says when a path names nothing.

**Test.** `checks/bugs/tests/clients/condition-with-an-absolute-path-is-kept-or-refused.py`.

**Cost.** A path with such a character cannot be guarded before it exists. Its directory can.
