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
