# A client stays on its own side of a cut

Area: The feed and the layout

**Found by** the project's CI. `with_regional_placement_a_cut_off_edit_outlives_its_keys_revocation` failed in 10 of 30 runs: an admin in the east revoked a key,
and the revocation was saved only in the cut-off north.

**Cause.** At the start of a cut, `latest` waits 5 s for the lost group, so the client also asks other regions. Both sides then answer "incomplete", and the token
of the first decides where the client can work from then on. The home region had a head start of 2 s, which a busy machine used up.

**Fix.** There is no head start. An incomplete answer from abroad waits until each home node of the round has refused, or its link has fallen silent.

**Test.** `the_other_side_of_a_cut_is_believed_only_when_no_node_at_home_can_answer`, on a paused clock, where home answers 19 s after the others.

**Cost.** No calls. A home node that is alive and slow now delays an incomplete `latest` for as long as it takes, which is at most 20 s. Not measured.
