# A kept change lands no half if a path is taken late

Area: Decisions

Found by a developer, reading the code. A decision kept a change to two files, one of which had been deleted. A new file took that path between the
decision's signing and its save. The other file's edit landed, and the restored file waited for its path.

**Cause.** The path was looked at only before signing. The claim's driver let every restored file lose its path, which is right only for a file that
comes back by itself.

**Fix.** Once the claim is saved, its driver reads which files it brings back with the rest of a change. If one of them cannot have its path, the
decision is withdrawn.

**Test.** `a_kept_change_lands_no_half_if_a_path_is_taken_after_the_decision_is_signed` in `crates/client/tests/lines/paths.rs`.

**On the way.** Taking those files out of the tolerated ones would also have refused a file that comes back in a moved directory. A new field in the
signed change's notes would have changed their format.

**Cost.** One read for a decision on several files that may leave one contending for a path.
