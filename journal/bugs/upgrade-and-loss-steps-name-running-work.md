# The steps for an upgrade and for a loss name what was under way

Area: Backups

**Found by** a tester of the operator's tools, as two gaps in the manual. Neither loses or doubles anything, and neither has a test.

- After `accept-loss`, a running `ogv mcp` failed every call, as its token names lost work. The manual said to restart only watchers and mirrors, and the error's hint was of no use to an agent. Both now name every running program.
  Dropping the token by itself was not built: the program would go on from work that is gone, and not be told.
- A `key new`, `tag` or `import` that 0.2.0 left unconfirmed is sent by the new client, which then refuses the same command as a new one. Requests are now known by more of their content, so that an old one cannot answer a different one.
  The changelog has the step: run them again before the upgrade.
