# A typed merge stays in the page

Area: The web page

A tester of the page found that a merge by hand was erased if the answer was "Nothing was decided", and on Back, a link or a reload, with no warning.

The text lived only in its text area, and each of those replaced that element.

`web/merge.js` now keeps each text in the tab's session storage, until its decision is saved or its author discards it. The list of conflicts links to texts that wait, and closing the tab asks first.

A text is kept under a hash of the file and the contenders that it was typed on, and goes back into the editor only for that hash. Otherwise it is shown beside a fresh editor, to copy from.
Putting it back in every case would have recorded it against edits that its author had not seen, and so reverted them. Session storage was chosen over local storage, which would leave
the repository's text to whatever serves that port next.

The first three tests of `crates/ui/tests/test_ui_merging.py` show it. It costs one write to the browser's storage for each keystroke, which was not measured. A reload asks first too, as a page cannot tell it from a close.
