//! What a file's history in ogv says of a clash with Git.

use std::collections::BTreeSet;

use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use ogv_client::Client;
use ogv_core::api::{OpKind, Summary, Target};
use ogv_core::{
    Code, Cut, EditId, Fate, FileId, FileView, OpId, Piece, Position, Result, Source, Token, TrackKind,
    Wanted, split_lines,
};
use ogv_edit::UNDO_KIND;
use tokio::sync::OnceCell;

use super::blame::{Line, has_text, recall};
use super::regions::{Comparison, Region, Unique, bare};
use crate::remote;

/// How many of a file's newest views are all tried. Further back, the steps grow.
pub(super) const RECENT: usize = 16;
/// How many operations are searched for the writers of lines that have left the tree.
const SEARCHED: usize = 4096;

pub(super) type LineId = (EditId, u32);

pub(super) struct Past<'a> {
    client: &'a Client,
    file: FileId,
    /// The cut of the newest export that Git has.
    export: Option<Cut>,
    /// Newest first.
    history: OnceCell<Vec<Summary>>,
}

impl<'a> Past<'a> {
    pub fn new(client: &'a Client, file: FileId, export: Option<Cut>) -> Self {
        Self { client, file, export, history: OnceCell::new() }
    }

    async fn history(&self) -> Result<&[Summary]> {
        Ok(self.history.get_or_try_init(|| remote::history(self.client, self.file)).await?)
    }

    fn is_exported(&self, pack: Position) -> bool {
        pack.number > 0 && self.export.as_ref().is_some_and(|cut| cut.contains(pack))
    }

    /// Whether Git has had an edit's lines.
    pub fn is_shared(&self, edit: &Source) -> bool {
        edit.vouched.is_some() || self.is_exported(edit.receipt.position)
    }

    /// People's newest operations that Git is not known to have had.
    async fn unshared(&self) -> Result<impl Iterator<Item = &Summary>> {
        let history = self.history().await?.iter();
        Ok(history.filter(|op| op.vouched.is_none() && !self.is_exported(op.position)).take(SEARCHED))
    }

    /// The operations that have come to the file since this one.
    pub async fn since(&self, op: OpId) -> Result<BTreeSet<OpId>> {
        let history = self.history().await?;
        let newer = &history[..history.iter().position(|it| it.id == op).unwrap_or(0)];
        Ok(newer.iter().map(|it| it.id).collect())
    }

    pub async fn view_at(&self, cut: Token) -> Result<Option<FileView>> {
        match remote::view(&self.client.at(cut), self.file).await {
            Err(error) if error.code == Code::NotFound => Ok(None),
            view => Ok(Some(view?).filter(|view| !view.gaps.is_empty())),
        }
    }

    async fn text_at(&self, pack: Position) -> Result<Option<FileView>> {
        Ok(self.view_at(remote::token_at(self.client, pack)).await?.filter(has_text))
    }

    /// The file as an operation found it, unless that is a decision, which takes back no change.
    pub async fn before(&self, op: OpId) -> Result<Option<FileView>> {
        let (signed, receipt) = self.client.operations(&[op]).await?.remove(0);
        if signed.op.edits().iter().any(|it| !it.settles().is_empty())
            && !signed.op.labels.contains_key(UNDO_KIND.0)
        {
            return Ok(None);
        }
        self.view_at(self.cut_before(receipt.position).await?).await
    }

    /// All that a pack rests on.
    pub async fn cut_before(&self, pack: Position) -> Result<Token> {
        let (cut, token) = self.client.at(remote::token_at(self.client, pack)).cut().await?;
        let earlier = |it: Position| Position { number: it.number - u64::from(it == pack), ..it };
        Ok(Token { packs: cut.iter().map(earlier).filter(|it| it.number > 0).collect(), ..token })
    }

    /// The file's lines as the first of these operations found them.
    pub async fn before_all(&self, ops: &[OpId]) -> Result<Option<FileView>> {
        match self.history().await?.iter().rfind(|it| ops.contains(&it.id)) {
            Some(first) => Ok(self.before(first.id).await?.filter(has_text)),
            None => Ok(None),
        }
    }

    /// The last version before an operation that Git has had, or has brought something to.
    pub async fn shared_before(&self, op: OpId) -> Result<Option<FileView>> {
        let mut older = self.history().await?.iter().skip_while(|it| it.id != op);
        match older.find(|it| it.vouched.is_some() || self.is_exported(it.position)) {
            Some(last) => self.text_at(last.position).await,
            None => Ok(None),
        }
    }

    /// Which of some lines, each given with its writer, are lines of Git's that people have only moved.
    pub async fn moved<'t>(&self, mut lines: Vec<(&'t [u8], Source)>) -> Result<BTreeSet<&'t [u8]>> {
        let (mut moved, history) = (BTreeSet::new(), self.history().await?);
        let packs = Vec::from_iter(history.chunk_by(|a, b| a.position == b.position));
        for pair in packs.windows(2) {
            let written =
                lines.extract_if(.., |(_, writer)| pair[0].iter().any(|op| op.id == writer.edit.op));
            let written = BTreeSet::from_iter(written.map(|(text, _)| text));
            if !written.is_empty()
                && let Some(before) = self.text_at(pair[1][0].position).await?
            {
                for (text, writer) in split_lines(&before.lines.text).zip(before.authors(&before.lines)) {
                    match written.get(bare(text)) {
                        Some(text) if self.is_shared(writer) => _ = moved.insert(*text),
                        found => lines.extend(found.map(|text| (*text, writer.clone()))),
                    }
                }
            }
        }
        Ok(moved)
    }

    /// People's operations that Git is not known to have had, and that write one of these `texts` or copy one of these
    /// `lines`.
    pub async fn placers(&self, texts: &BTreeSet<&[u8]>, lines: &BTreeSet<LineId>) -> Result<BTreeSet<OpId>> {
        let found = self.client.operations(&Vec::from_iter(self.unshared().await?.map(|op| op.id))).await?;
        let edits = found
            .iter()
            .flat_map(|(it, _)| (0..).map(|index| EditId { op: it.id, index }).zip(it.op.edits()));
        let places = |piece: &Piece| match piece {
            Piece::Text(text) => split_lines(text).any(|line| texts.contains(bare(line))),
            Piece::Copy(it) => {
                lines.range((it.edit, it.start)..(it.edit, it.start + it.count)).next().is_some()
            }
            _ => false,
        };
        let placing = edits.filter(|(id, edit)| edit.file(*id) == self.file && edit.pieces().any(places));
        Ok(placing.map(|(id, _)| id.op).collect())
    }

    /// Whether one of those has written one of these lines.
    pub async fn has_written(&self, lines: &BTreeSet<&[u8]>) -> Result<bool> {
        Ok(!self.placers(lines, &BTreeSet::new()).await?.is_empty())
    }

    /// The file after each pack with such operations.
    async fn unshared_texts(&self) -> Result<impl Stream<Item = Result<Option<FileView>>>> {
        let mut packs = Vec::from_iter(self.unshared().await?.map(|op| op.position));
        packs.dedup();
        Ok(stream::iter(packs).map(|pack| self.text_at(pack)).buffered(RECENT))
    }

    /// Whether people have at some time had just the lines that Git inserts in one of these regions.
    pub async fn has_inserted(&self, texts: &Comparison<'_>, regions: &[&Region]) -> Result<bool> {
        let lines = BTreeSet::from_iter(
            regions.iter().flat_map(|it| &texts.theirs[it.theirs.clone()]).map(|it| bare(it)),
        );
        if lines.is_empty() || !self.has_written(&lines).await? {
            return Ok(false);
        }
        let had_them = |view: FileView| texts.is_made_in(&view.lines.text, regions);
        self.unshared_texts().await?.try_any(|view| future::ready(view.is_some_and(had_them))).await
    }

    /// Of some lines that both sides have added, those that people have at some time had where Git has them.
    pub async fn once_in_gits_place(
        &self,
        texts: &Comparison<'_>,
        mut lines: Vec<Unique>,
    ) -> Result<Vec<Unique>> {
        let mut views = self.unshared_texts().await?;
        let (base, theirs, mut found) = (texts.base.concat(), texts.theirs.concat(), Vec::new());
        while !lines.is_empty()
            && let Some(view) = views.try_next().await?
        {
            let Some(view) = view else { continue };
            let shared = Comparison::new(&base, &view.lines.text, &theirs).added_by_both();
            found.extend(lines.extract_if(.., |line| line.theirs.is_some_and(|at| shared.contains(&at))));
        }
        Ok(found)
    }

    /// Finds who wrote the lost lines of a version of Git's.
    pub async fn recall(&self, text: &[u8], lines: &mut [Line]) -> Result<()> {
        let shared =
            self.history().await?.iter().filter(|op| op.vouched.is_some() || self.is_exported(op.position));
        let ids = BTreeSet::from_iter(shared.map(|op| op.id).take(SEARCHED).chain([self.file.0.op]));
        let found = self.client.operations(&Vec::from_iter(ids)).await?;
        recall(text, lines, self.file, &Vec::from_iter(found.into_iter().map(|(signed, _)| signed)));
        Ok(())
    }

    /// People's last decision on the file's lines, or else their last edit of those.
    pub async fn last_word(&self) -> Result<Option<EditId>> {
        let peoples = self.history().await?.iter().filter(|op| op.vouched.is_none());
        let decisions = peoples.clone().filter(|op| op.kind == OpKind::Decision);
        let ids = Vec::from_iter(decisions.take(RECENT).chain(peoples.take(RECENT)).map(|op| op.id));
        let wanted = Wanted { lines: Some(0..0), fates: ids.clone(), ..Wanted::default() };
        let fates = self.client.read(Target::File(self.file), wanted).await?.fates;
        Ok(self.client.operations(&ids).await?.iter().find_map(|(signed, _)| {
            let on_lines = (0..).zip(signed.op.edits()).filter(|(_, edit)| edit.is_on(TrackKind::Content));
            on_lines
                .map(|(index, _)| EditId { op: signed.id, index })
                .find(|id| fates.contains(&(*id, Fate::Applied)))
        }))
    }
}
