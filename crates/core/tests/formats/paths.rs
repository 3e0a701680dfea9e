use ogv_core::*;

use crate::creating;

fn verdict(path: &str) -> Result<(), Code> {
    creating(path).check_limits().map_err(|error| error.code)
}

#[test]
fn paths_that_leave_the_tree_or_reach_metadata_are_refused() {
    let escapes = ["../x", "/x", "a/../../x", "", "a/", "a//b", "./a", "a\0b"];
    let metadata = [".git/config", ".GIT/config", ".ogv/state", "sub/.git", "a\\.git\\config"];
    let disguised =
        [".git./x", ".git /x", "GIT~1/x", "ogv~1", ".git::$INDEX_ALLOCATION/x", "\u{feff}.g\u{200c}it/x"];
    for path in [&escapes[..], &metadata, &disguised].concat() {
        assert_eq!(verdict(path), Err(Code::UnsafePath), "{path:?}");
    }
}

#[test]
fn paths_that_only_look_alike_are_accepted() {
    for path in [".github/ci.yml", ".gitignore", "git", "a.git/b", ".ogvignore", "..a", "a b/ü\n", "a\\b"] {
        assert_eq!(verdict(path), Ok(()), "{path:?}");
    }
    assert_eq!(RepoPath::new(b"not \xff utf-8").check(), Ok(()));
}

#[test]
fn paths_are_accepted_up_to_their_limits() {
    let parts = |count, size| vec!["a".repeat(size); count].join("/");
    for (within, past) in [((1, 255), (1, 256)), ((256, 1), (257, 1)), ((17, 240), (17, 241))] {
        assert_eq!(verdict(&parts(within.0, within.1)), Ok(()));
        assert_eq!(verdict(&parts(past.0, past.1)), Err(Code::TooLarge));
    }
}
