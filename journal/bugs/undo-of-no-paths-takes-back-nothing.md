# An argument that cannot be honoured is refused

Area: Clients

**Found by** testers of clients, of faults and of lines. An undo of `paths: []` took back everything. `/v1/log` ignored `file`. A condition on `src/*` guarded nothing. With 64 labels, two equal changes became one.

**Cause.** An empty list stood for none given. Any call took the parameters of all. A pattern was read as a path. The nonce was left out if it had no room.

**Fix.** All four are refused, in every interface.

**Test.** `checks/bugs/tests/clients/undo-of-no-paths-takes-back-nothing.py`, `checks/bugs/tests/clients/http-log-of-a-file-id-has-only-that-file.py`, `checks/bugs/tests/clients/condition-with-a-pattern-is-kept-or-refused.py`, `checks/bugs/tests/clients/equal-changes-with-64-labels-count-twice.py`.

**Cost.** An HTTP program that sends a parameter to a call which lacks it now gets an error. A change can have 63 labels, or 62 if it replaces a held one.
