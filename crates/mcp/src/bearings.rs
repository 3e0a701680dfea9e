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
    cut: Token,
}

impl Bearings {
    pub fn begin(&mut self, cut: &Token) {
        self.first.get_or_insert_with(|| cut.clone());
    }

    pub fn look(&mut self, scope: RepoPath, cut: &Token) {
        self.begin(cut);
        self.looks.retain(|it| it.scope != scope);
        self.looks.push(Look { scope, cut: cut.clone() });
    }

    pub fn of(&self, directory: &RepoPath) -> Option<Token> {
        let shows = |Look { scope, .. }: &&Look| scope.is_within(directory) || directory.is_within(scope);
        self.looks.iter().rfind(shows).map(|it| &it.cut).or(self.first.as_ref()).cloned()
    }
}
