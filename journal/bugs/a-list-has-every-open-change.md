# A list has a change that has just been voided

Area: Watches and history

Found by the view's random test. The view's random test failed at seed 700007, and at others.

**Cause.** There were two. A claim that was voided after the list's cut was pending no more, and not yet in the index. And a held change left the
index while a claim that was built on it was pending, since its conflict is then of the kind `pending_change`.

**Fix.** A list looks at every file that waits for the index. An edit stays in the index unless a pending claim lists that very edit.

**Test.** `a_list_of_conflicts_is_the_models_by_any_filter_at_any_cut`, which now always runs seeds 20, 59 and 700007.

**On the way.** The first fix passed the usual seeds, and seed 59 then showed the second cause. Seed 20 showed a fault of the fix for `--mine`, which
counted the rivals of a pending claim in one kind of list only.

**Cost.** A list looks at some more files. Not measured.
