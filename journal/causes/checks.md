# Causes of bugs: checks

These pages are about faults of [the checks](../../CONTRIBUTING.md#the-checks) themselves.

## An excuse was wider than its reason

Each was written to let one right answer pass, and nothing tried whether a wrong one passed with it. [Planted bugs](../planted-bugs.md) test a check from that side.

- [The checks excuse less](../bugs/checks-excuse-less.md)
- [The history check has fewer excuses](../bugs/history-check-has-fewer-excuses.md)
- [The history check allows only its two open cases](../bugs/history-check-allows-only-two-cases.md)
- [The simulator, once it excused less](../bugs/simulator-after-narrowing-its-excuses.md)
- [A review of checks that were changed](../bugs/review-of-changed-checks.md)

## The check's model was wrong

It called a right answer wrong, as it knew less than the product did.

- [A drop of a waiting file keeps an edit that it had not seen](../bugs/drop-of-a-waiting-file-keeps-an-unseen-edit.md)
- [A withdrawn decision is read back after its refusal](../bugs/withdrawn-decision-is-read-back-after-its-refusal.md)

## A scene rested on timing

A script needed a timer's phase, a quick proxy, or a client that stayed on its side of a partition.

- [Two stories failed in some builds](../bugs/stories-that-failed-in-some-builds.md)
- [A proxied cluster starts on busy cores](../bugs/proxied-cluster-starts-on-busy-cores.md)
- [The scripts keep clients on their own side of a cut](../bugs/scripts-keep-clients-on-their-side.md)

These cases are examples. The index has [all of this area](../bugs/README.md#checks).
