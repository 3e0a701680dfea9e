//! The grants that a client would ask about next, to put names to a conflict.

use std::collections::BTreeSet;

use ogv_core::api::{Answer, Author, FileAnswer, Reply};
use ogv_core::{FileView, OpId, Result};

use crate::rpc::Service;

/// The client asks for any others.
const MOST: usize = 256;

fn contenders(view: &FileView) -> impl Iterator<Item = OpId> {
    view.conflicts.iter().flat_map(|it| &it.contenders).map(|each| view.source(each.source).author)
}

fn add_named(answer: &Answer, grants: &mut BTreeSet<OpId>) {
    let mut add = |grant| _ = grants.len() < MOST && grants.insert(grant);
    match answer {
        Answer::Files(files) => {
            files.iter().flatten().map(FileAnswer::head).flat_map(contenders).for_each(add)
        }
        Answer::Dossier(dossier) => {
            dossier
                .file
                .iter()
                .chain(&dossier.others)
                .flat_map(|it| &it.head().sources)
                .for_each(|it| add(it.author));
        }
        Answer::Notices(heard) => {
            for notice in &heard.notices {
                let others = [notice.holder.map(|it| it.1), notice.decision.as_ref().map(|it| it.0.author)];
                others.into_iter().flatten().chain([notice.edit.author]).for_each(&mut add);
            }
            let outlines = heard.outlines.iter().flat_map(|(conflicts, _)| conflicts);
            outlines.flat_map(|it| &it.files).flat_map(contenders).for_each(add);
        }
        _ => {}
    }
}

impl Service {
    pub(super) fn authors_in(&self, replies: &[Result<Reply>]) -> Vec<Author> {
        let mut grants = BTreeSet::new();
        for reply in replies {
            if let Ok(Reply::Answer(answer)) = reply {
                add_named(answer, &mut grants);
            }
        }
        let Some(live) = (!grants.is_empty()).then(|| self.views.any().ok()).flatten() else {
            return Vec::new();
        };
        live.ask_catalog(|it| Ok(grants.into_iter().filter_map(|grant| it.author(grant)).collect()))
            .unwrap_or_default()
    }
}
