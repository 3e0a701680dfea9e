# A rebuilt view told of the past as news

Area: Watches and history

**Found by** wiping four disks of nine real nodes, waiting a minute, and then calling Rust's `watch_for` with a token from before. Twelve watchers got 8 notices of what had happened before that token.
The other interfaces work their notices out, and had none.

**Cause.** A notice counts as news if it is of the last 8,192 packs before the watcher's cut, unless the view is under a minute old. That is a few seconds of a busy cluster, but all the past of a quiet one.
The view's age was taken when it was asked, and not when it made the notice. That was enough while only collectors asked, as their cuts are recent. A watcher's own can be of any age.

**Fix.** What a view has made in its first minute never gets that allowance.

**Test.** `a_watcher_with_an_old_token_hears_nothing_from_before_it_once_rebuilt_views_have_settled` sets the same scene. It was not run without the fix.

**Cost.** Such a watcher's node asks another region, or the notices are worked out.
