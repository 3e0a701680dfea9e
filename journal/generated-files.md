# Files that must never be blended

Two agents each generated an index anew. Their changes were lines apart, so the tree had an index that neither had made. Git conflicts there, given `-merge`.

## How two edits come to contend

| Option | Why not, or why |
|---|---|
| A rule in reduction or admission | A new level, or every node would need the rules at each cut. |
| Store the file as a blob | Every line loses its author, and there is no diff. |
| Each edit also spends gap 0 | It works only if both authors know the rule, and a keep would take only the held hunks. |
| **One hunk over the whole file, which copies the lines that stay** | Chosen. One author who knows the rule is enough. On a branch its row has every line, so laying needs no code. |

On a branch the work stores the whole text, since credits stand for copies there. A merge still lands only the net change.

## What it costs

Only an insertion used to need the rules. Now any edit of lines does. At first every session read them once a minute, and the budget of a decision failed: an author's first held edit and its keep took 7.0 calls, of 6.9 allowed.
So the news on every answer now says whether a file has ever been at `.ogvrules` or `.gitattributes`. That is one flag in the view. A tree that has neither pays nothing, and any other one read for each session and minute.

## Git's attributes

An import that wrote `.ogvrules` would make the tree differ from Git's. Later commits would then have no exact cut, for a tag or as the base of a push.
So clients read the root's `.gitattributes` themselves. To read those of other directories would cost reads for each edit, so the import copies them, and only if they bear on text.

## Wrong guesses

The whole hunk was meant to make a keep right with no more code. It did not, in two cases, which the test of each way to blend found.

- On a branch a keep merges three ways by lines. It is now given the stuck edit's whole text.
- On main a keep spares what was written after the rival. That is now refused.

A later tester found that every interface still advised `--all` if both versions only added lines. That is a blend, and agents do as they are told. The advice now heeds the rules.
