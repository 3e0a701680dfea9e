# A driver could sleep through its attempt's end

Area: Whole changes

**Found by** reading the code that gave each driver its own wake-up. No release had it, and no cluster was seen to.

**Cause.** A waiter took its entry from a list, and only then began to listen. A batch in between removed the entry, and its wake-up was lost. That is harmless if a wake-up means that the wait is over, as the waiter looks once more.
But one who waits for an attempt's end is also woken while that is moot. It then slept on an entry that no batch could find, and went on only when its witness or trial answered.

**Fix.** An entry is a latch, which stays set.

**Test.** `a_waiter_that_is_woken_too_early_is_woken_again`. Before the fix it lost one wake-up in 200,000.

**Cost.** None that is known.
