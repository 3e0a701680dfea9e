//! When the agent last learnt where each directory is. A look at one shows no move of another.

use ogv_core::{RepoPath, Token};

#[derive(Default)]
pub struct Bearings {
    /// Its first sight of the tree, which stands for all that it has not looked at since.
    first: Option<Token>,
    /// Oldest first.
    looks: Vec<Look>,
}

struct Look {
    scope: RepoPath,
    is_recursive: bool,
    cut: Token,
}

impl Bearings {
    pub fn begin(&mut self, cut: &Token) {
        self.first.get_or_insert_with(|| cut.clone());
    }

    pub fn look(&mut self, scope: RepoPath, is_recursive: bool, cut: &Token) {
        self.begin(cut);
        self.looks.retain(|it| it.scope != scope || it.is_recursive && !is_recursive);
        self.looks.push(Look { scope, is_recursive, cut: cut.clone() });
    }

    pub fn of(&self, directory: &RepoPath) -> Option<Token> {
        let parent = directory.directories().last().unwrap_or_default();
        let shows = |Look { scope, is_recursive, .. }: &&Look| {
            scope.is_within(directory) || *scope == parent || *is_recursive && directory.is_within(scope)
        };
        self.looks.iter().rfind(shows).map(|it| &it.cut).or(self.first.as_ref()).cloned()
    }
}
