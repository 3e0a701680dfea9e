# Stopped bot stops its tool

Area: Decisions

**Found by** a tester of earlier releases. A hung merge tool ran on after `ogv resolve` was stopped.

**Cause.** Nothing tied it to the bot.

**Fix.** It runs in a process group of its own. A shell kills that once a pipe from the bot closes.

**Test.** `checks/bugs/tests/decisions/stopped-bot-stops-its-tool.py`.

**Cost.** A bot's tool has no standard input, and what it leaves running is killed.
