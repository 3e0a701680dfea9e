# Causes of bugs: the web page

[The page](../../docs/ui.md) signs decisions and reviews, so what it shows is what its user answers for.

## It showed less than the button covered

Diffs and messages are cut short to keep answers small. An approval then covered lines that nobody could see.

- [The page shows all that an approval covers](../bugs/page-shows-all-that-an-approval-covers.md)
- [The page shows the end of a failed test](../bugs/page-shows-the-end-of-a-failed-test.md)
- [The page says what a decision did](../bugs/page-says-what-a-decision-did.md)
- [The page's words match the conflict](../bugs/page-words-match-the-conflict.md)

## Typed text lived only in its field

Drawing the page again lost a merge or a remark.

- [A typed merge stays in the page](../bugs/typed-merge-stays-in-the-page.md)
- [The page keeps a review's remark](../bugs/page-keeps-a-reviews-remark.md)
- [The page's reminder of a merge leads to its branch](../bugs/page-reminder-leads-to-its-branch.md)

## A merge started from the wrong text

The editor is filled from the conflict's sides, which are not always simple rivals.

- [A merge against a held delete starts with the file](../bugs/merge-against-a-delete-starts-with-the-file.md)
- [A merge by hand starts with a chain's unopposed lines](../bugs/merge-by-hand-starts-with-a-chains-unopposed-lines.md)

These cases are examples. The index has [all of this area](../bugs/README.md#the-web-page).
