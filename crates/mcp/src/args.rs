//! What each tool takes. The comments on fields are what a model reads.

use std::collections::BTreeMap;

use ogv_core::RepoPath;
use rmcp::schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// A misspelt argument is refused, as ignoring one could widen an undo.
macro_rules! arguments {
    ($($item:item)*) => {$(
        #[derive(Deserialize, Serialize, JsonSchema)]
        #[schemars(crate = "rmcp::schemars", inline)]
        #[serde(deny_unknown_fields)]
        $item
    )*};
}

pub struct Why {
    pub message: String,
    pub model: Option<String>,
}

/// The arguments of a tool that signs an operation. What is not serialised does not make a repeat another request.
macro_rules! signing {
    ($(pub struct $name:ident { $($(#[$meta:meta])* pub $field:ident: $kind:ident $(<$($inner:ty),+>)?,)* })*) => {
        arguments! {$(
            pub struct $name {
                $($(#[$meta])* pub $field: $kind $(<$($inner),+>)?,)*
                /// Why, as in a commit message.
                #[serde(skip_serializing)]
                pub message: String,
                /// Your model's name, for the record. Once a session is enough.
                #[serde(skip_serializing)]
                pub model: Option<String>,
            }
        )*}
        $(impl $name {
            pub fn why(&self) -> Why {
                Why { message: self.message.clone(), model: self.model.clone() }
            }
        })*
    };
}

arguments! {
    pub struct Lines {
        /// From the repository's root.
        pub path: String,
        /// The first line, counted from 1.
        pub start: Option<u32>,
        /// The last line.
        pub end: Option<u32>,
    }

    pub struct Switch {
        /// A branch, or "main".
        pub name: String,
        /// Start it. Otherwise it must be open.
        #[serde(default)]
        pub create: bool,
        /// With `create`: a tag, for a release line.
        pub from: Option<String>,
        /// With `create`: what it is for.
        pub message: Option<String>,
    }

    pub struct Branch {
        /// Without it, the open branches are listed.
        pub name: Option<String>,
        /// Show only the changes within this.
        #[serde(default)]
        pub path: String,
        /// Of one branch, counted from 1.
        pub page: Option<usize>,
        /// Of the list: where the last answer stopped.
        pub after: Option<String>,
    }

    pub struct Read {
        /// From the repository's root.
        pub path: String,
        /// The first line, counted from 1.
        pub start: Option<u32>,
        /// The last line.
        pub end: Option<u32>,
        /// From your last read of this file, if you have read some of it.
        pub version: Option<String>,
        /// Look at the past: a tag, an operation's id, or a time such as 2026-01-31T09:00Z.
        pub at: Option<String>,
    }

    pub struct List {
        /// A directory. The default is the root.
        #[serde(default)]
        pub path: String,
        /// List the files of its subdirectories too.
        #[serde(default)]
        pub recursive: bool,
        /// Go on after this path.
        pub after: Option<String>,
    }

    pub struct Search {
        /// A regular expression that a line must match, as for ripgrep. Without it, files are found by `name`.
        pub pattern: Option<String>,
        /// Only in this file or directory.
        #[serde(default)]
        pub path: String,
        /// Only files whose name has this text or fits this glob, such as `*.py`.
        pub name: Option<String>,
        /// Take the pattern as plain text.
        #[serde(default)]
        pub fixed: bool,
        /// Match only whole words.
        #[serde(default)]
        pub word: bool,
        #[serde(default)]
        pub ignore_case: bool,
        /// List only the files that have a match.
        #[serde(default)]
        pub files_only: bool,
        /// Lines to show around each match, up to 10.
        #[serde(default)]
        pub context: u32,
        /// Look at the past: a tag, an operation's id, or a time such as 2026-01-31T09:00Z.
        pub at: Option<String>,
        /// From the last page.
        pub after: Option<String>,
    }

    pub struct Log {
        /// Only operations on this file or directory.
        #[serde(default)]
        pub path: String,
        /// Only those by this author.
        pub author: Option<String>,
        /// Only those with all these labels, such as model and run.
        #[serde(default)]
        pub labels: BTreeMap<String, String>,
        /// Only those after this tag, operation or time.
        pub since: Option<String>,
        /// Go on after this operation.
        pub after: Option<String>,
    }

    pub struct Conflicts {
        /// Only in this file or directory.
        #[serde(default)]
        pub path: String,
        /// Only those that name an edit of yours.
        #[serde(default)]
        pub mine: bool,
        /// Show this one conflict whole.
        pub id: Option<String>,
        /// With `id`: the page, counted from 1.
        pub page: Option<usize>,
        /// Go on with a list after this conflict.
        pub after: Option<String>,
    }

    pub struct Show {
        /// The operation's id.
        pub op: String,
        /// Only its edits to this file or directory.
        #[serde(default)]
        pub path: String,
        /// The page, counted from 1.
        pub page: Option<usize>,
    }

    pub struct Wait {
        /// How long to wait if there is no news yet, up to 50.
        #[serde(default)]
        pub seconds: u64,
        /// From the last answer of this tool.
        pub after: Option<String>,
        /// Hear of this branch, in place of the one that you are on.
        pub branch: Option<String>,
        /// Hear of all branches.
        #[serde(default)]
        pub branches: bool,
        /// Of those, the ones whose names start so.
        pub prefix: Option<String>,
        /// Of those, the ones with your work.
        #[serde(default)]
        pub mine: bool,
    }

    /// Give `path`, and one of: `old` with `new`, `content`, `move_to` or `delete`.
    #[derive(Default)]
    pub struct Step {
        pub path: String,
        pub old: Option<String>,
        pub new: Option<String>,
        /// Replace `old` everywhere.
        #[serde(default)]
        pub all: bool,
        /// With `all`: only where `old` is a whole word, as for a rename.
        #[serde(default)]
        pub word: bool,
        pub content: Option<String>,
        pub move_to: Option<String>,
        #[serde(default)]
        pub delete: bool,
        /// From the first line of your last read of this file. It stays good through your own changes.
        #[serde(skip_serializing)]
        pub version: Option<String>,
    }
}

signing! {
    pub struct Edit {
        pub path: String,
        /// The exact text to replace, without line numbers. It must stand in the file once.
        pub old: String,
        pub new: String,
        /// Replace it everywhere instead.
        #[serde(default)]
        pub all: bool,
        /// With `all`: only where `old` is a whole word, as for a rename.
        #[serde(default)]
        pub word: bool,
        /// From the first line of your last read of this file. It stays good through your own changes.
        #[serde(skip_serializing)]
        pub version: Option<String>,
    }

    pub struct Write {
        pub path: String,
        /// The whole file.
        pub content: String,
        /// From the first line of your last read of this file. It stays good through your own changes.
        #[serde(skip_serializing)]
        pub version: Option<String>,
    }

    pub struct Move {
        pub path: String,
        /// Its new path, which must be free.
        pub to: String,
    }

    pub struct Delete {
        pub path: String,
        /// From the first line of your last read of this file. It stays good through your own changes.
        #[serde(skip_serializing)]
        pub version: Option<String>,
    }

    pub struct Land {
        pub changes: Vec<Step>,
        /// Let each file apply or be held alone.
        #[serde(default)]
        pub each_file: bool,
        /// Use a moved directory's old name again. Otherwise new paths follow it.
        #[serde(default)]
        pub anew: bool,
        /// The `cut` of a search. The change then lands only if nothing within that search's path has changed since.
        pub if_unchanged: Option<String>,
        /// Say what would happen, and save nothing.
        #[serde(default)]
        pub dry_run: bool,
    }

    pub struct Decide {
        /// The conflict's id.
        pub id: String,
        /// From the first line of the conflict, as you were shown it.
        #[serde(skip_serializing)]
        pub state: Option<String>,
        /// A contender's id, to keep it and drop the others; or "all", to keep every block of lines, one after another; or "merge", to combine changes to different words; or "tree", to drop all that is held.
        pub keep: Option<String>,
        /// Instead of `keep`: the text in the tree that your own merge replaces.
        pub old: Option<String>,
        /// With `old`: your merge of all the contenders there. What they do elsewhere is kept.
        pub new: Option<String>,
        /// Instead of those: your merge as the whole file, which you must have read.
        pub content: Option<String>,
        /// With `content`: from the first line of that read.
        #[serde(skip_serializing)]
        pub version: Option<String>,
    }

    pub struct Review {
        /// The branch.
        pub name: String,
        /// From the first line of `branch`, as you read it.
        pub state: String,
        /// False rejects it.
        pub approve: bool,
    }

    pub struct Pick {
        /// The change's id.
        pub op: String,
    }

    pub struct Ending {
        /// The branch.
        pub name: String,
    }

    pub struct Undo {
        /// One operation's id.
        pub op: Option<String>,
        /// Instead: every operation by this author: a name, SPONSOR/NAME or a public key.
        pub author: Option<String>,
        /// Instead, or with `author`: every operation with all these labels, such as a run.
        #[serde(default)]
        pub labels: BTreeMap<String, String>,
        /// Of those, only the ones within this age, such as 10m.
        pub since: Option<String>,
        /// Take back only these files or directories.
        pub paths: Option<Vec<String>>,
        /// Say what would happen, and save nothing.
        #[serde(default)]
        pub dry_run: bool,
    }
}

/// Some models fill each argument that they do not use with `null` or `""`.
pub fn leave_out_blanks(arguments: &mut Map<String, Value>) {
    const MAY_BE_EMPTY: [&str; 6] = ["path", "to", "old", "new", "content", "message"];
    arguments.retain(|name, value| !value.is_null() && (*value != "" || MAY_BE_EMPTY.contains(&&**name)));
    let steps = arguments.get_mut("changes").and_then(Value::as_array_mut).into_iter().flatten();
    steps.filter_map(Value::as_object_mut).for_each(leave_out_blanks);
}

pub fn path(text: &str) -> RepoPath {
    RepoPath::as_typed(text)
}
