# What an agent has read

## The problem

An MCP edit is made against what the agent last read. That is plain for one read and one edit. But a model edits a file
several times without reading again, and reads a long one in pages. The next edit needs a view with the gaps that its last
edit made, and any such view may also hold others' changes that the model never saw.

## Options

None of the first three was built.

- **Fetch again after each edit, and call that read.** A later `write` of the whole file, from the model's own memory, would
  then revert others' changes with no conflict.
- **Demand a read before every edit.** Safe, at twice the calls and a page of tokens each. Pages read at different times
  have the same fault as above.
- **Predict the view from the agent's own edit.** Exact for edits, but it does not help with pages, and it can build on an
  edit that was displaced meanwhile.
- **Keep two things for each file:** the latest view, and the text as the agent knows it. Chosen. A page teaches only the
  differences inside it. An edit is applied to the known text and merged three ways onto the view, and is refused if it
  touches a change that was not shown. Changes after the view was fetched give an ordinary conflict.

## What we got wrong

The first version took a first read of any page as knowledge of the whole file. Reading the code again showed the hole: the
server forgets a file after a conflict or an undo, and the agent could then read two lines and `write` its old text over
everyone's work. Now `write` needs every line to have been shown. The server keeps the first line not yet shown, and follows
it through others' changes, since a deletion between two pages shifts lines into the part already read.

## A repeated call

A model that is told "not confirmed" is likely to make the same call again. Where the new text contains the old, that call
could succeed and double the text. So the next call that writes sends the kept change instead, reports it and does nothing
else.

## Not tried

No model has driven these tools. Their wording and page sizes are judgement, checked only by scripted clients.
