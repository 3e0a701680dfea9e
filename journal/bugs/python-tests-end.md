# Python's tests end, and may be expected to fail

Area: Checks

A run of CI in a shell's background hung for ever in `test_ctrl_c_interrupts_a_wait`. A shell has such jobs ignore SIGINT, so Python installed no handler, and nothing ended the wait. No Python test had a time limit.
`./test` also failed on any expected failure, as the JUnit report lists that as a kind of skip.

That test now installs the handler itself. `pytest-timeout` ends any test after ten minutes, from a thread, since a signal cannot end one that is stuck in native code. `./test` goes by the kind of skip.

To see it, run `bash -c 'trap "" INT; pytest crates/python -k ctrl_c'`. The fix costs one more tool to install.
