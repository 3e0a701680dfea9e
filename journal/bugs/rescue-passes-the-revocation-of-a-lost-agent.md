# A rescue passes the revocation of a lost agent

Area: Backups

**Found by** a tester of the operator's tools. A person had revoked an agent whose grant was then lost. `accept-loss --yes` stopped there on every run, and the sound work after it was not saved again.

**Cause.** A person may revoke only their own agents, and the node found no grant of that key. A revocation does not have the grant as a parent.

**Fix.** In history, a revocation of a key with no grant is taken. So the agent is also still revoked if a backup brings its grant back.

**Test.** `backups/rescue-passes-the-revocation-of-a-lost-agent.py`.

**Cost.** An admin who imports a bundle trusts it that far.
