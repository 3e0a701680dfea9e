# What an import and a land take

## The problem

Nothing is ever erased from history, and every key reads all of it. Two leaks needed no unusual step. `ogv import` took every file, so a
project's `.env` went in with it. And `ogv key new agent.key`, run in a working copy, made a file that `ogv status` showed as added.

## Options for ignored files

- **Take everything,** as at first. A clone then always equals the directory. It leaks.
- **Obey `.gitignore` everywhere.** Projects commit files that their own rules match, and those would be left out. Not built.
- **Obey it only where Git can say which files are committed.** A fresh Git clone and an unpacked release both come in whole, and a
  developer's working tree comes in without its secrets and build output. Each skipped path is named. Chosen.

The first version did that only at the top of a working tree, and read only `.gitignore` files. A project's subdirectory, a folder of several
clones, and a secret hidden by `info/exclude` or the user's global file all still leaked. Now every rule of Git's counts, wherever the import starts.
The one exception is a rule that hides the named directory itself, as its user has asked for it. A directory with a `.gitignore` and no Git may be a release or a
developer's copy, and nothing tells which. It comes in whole, but for ignored `.env` files: no release has one, and it is the likeliest leak.

## In a working copy

Git has `add` between a new file and history, and a land has not. So a working copy obeys the user's global rules too, and holds back a file
whose rule a sync or a move took away. Writing that path into an ignore file instead would hide later work there in silence.

Patterns are matched by `gix-ignore`, and a test compares the result with Git's. The `ignore` crate reads braces as alternatives, so it
published `{{cookiecutter.name}}/local.py` against a rule that names it, and `*.{js,map}` hid files that Git takes.

## Keys

The check is on the bytes as they are read to be sent, so it covers every name, and both commands. It knows only ogv's own files: a
key file whose secret gives its public key, and a cluster's two files of secrets. Guessing at other secrets would refuse test data.

## What we changed our minds on

Two choices above leaked under defaults, and are reversed. A directory with no Git now obeys its `.gitignore`: a release that loses a named file is repaired with `--ignored`, and a leak never is.
And plain secrets are now left out. The fear was refusing test data, but leaving a file out and naming it refuses nothing, and a file that is committed or already tracked is never in question. Only sure signs
count: a customary name, or a file that *is* a private key. Looking for tokens inside source files would be guessing.

A plain `mv` can part a file from its rule with no command of ours running. Two things catch that. If tracked files show that a directory has moved, each new file in it is tried against the rules at its old path.
And the index keeps the inode of each untracked name, so a hidden file that turns up elsewhere is known again. ext4 hands a freed inode to the very next file, so the time of birth must be older than the sighting too.

## Equal files

Files with equal bytes were paired in the order of their paths, so moving `api` and `web` at once could swap two of them, and a concurrent edit went to the wrong service. Now a pair needs evidence that
picks it out, and files that did move with certainty say where their directories went. With no evidence there is no move, and a concurrent edit is held. The inode would tell more for a plain `mv`, but not after a
copy, or in Git's history, so we did not add it.
