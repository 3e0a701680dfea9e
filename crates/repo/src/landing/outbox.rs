//! Signed changes, from before they are sent until they are known to be saved.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ogv_core::api::{Saving, Submission};
use ogv_core::{Body, Code, Error, Hash, OpId, Result, Signed, codec, error, fail};
use ogv_edit::Sealed;
use serde::Serialize;

use crate::identity::home::write_locked;
use crate::session::Unconfirmed;
use crate::{Client, Landed, Parcel, Plan};

/// So many changes that other calls have confirmed are remembered for their own repeats.
const OVERTAKEN: usize = 256;

/// Keeps a change in the outbox unless it is answered, also when its future is dropped.
pub(crate) struct InFlight<'a> {
    client: &'a Client,
    change: Option<Unconfirmed>,
    /// Tells other programs that its file is not theirs to send: they would not have it refused if it is stale.
    _lock: Option<fs::File>,
}

impl InFlight<'_> {
    /// Sending it again could help only after a retryable error. One that was never sent before and has found no home is
    /// surely not saved, and must not keep back the edits that can land.
    pub fn answered<T>(mut self, answer: Result<T>, is_new: bool) -> Result<T> {
        if !answer.as_ref().is_err_and(|it| it.retryable() && !(is_new && *it == ogv_core::api::no_home()))
            && let Some(change) = self.change.take()
        {
            self.client.give_up(change.parcel.op());
            if answer.is_ok() && change.request.is_some() {
                *self.client.session.outbox.confirmed.lock() = Some(change);
            }
        }
        answer
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.client.session.outbox.kept.lock().extend(self.change.take().map(|it| (it.parcel.op(), it)));
    }
}

impl Client {
    /// Also keeps unconfirmed changes under `directory`, so that they outlive the process. Programs that
    /// share it may each send one that its own program has stopped sending, which does no harm.
    pub fn with_outbox(&self, directory: &Path) -> Client {
        let mut client = self.clone();
        client.outbox = Some(self.outbox_in(&directory.join("unconfirmed"), ""));
        client
    }

    /// Version 0.2 named it for the grant, and so lost sight of it when the key was renewed. What it left is moved in.
    fn outbox_in(&self, directory: &Path, ending: &str) -> Arc<Path> {
        let [own, former] =
            [self.owner(), self.named_for(self.signer().author)].map(|name| directory.join(name + ending));
        for entry in fs::read_dir(former).into_iter().flatten().flatten() {
            move_change(&entry, &own).ok();
        }
        own.into()
    }

    /// Takes over what this key has kept in its outbox for the cluster that this one was restored from.
    /// Gives the changes that it leaves there, as they rest on work which this one lacks.
    #[ogv_core::boxed]
    pub async fn inherit_outbox(&self, former: ogv_core::ClusterId) -> Result<Vec<OpId>> {
        let (Some(own), mut left) = (&self.outbox, Vec::new()) else { return Ok(Vec::new()) };
        for entry in self.files_kept_for(former) {
            let Some(Unconfirmed { parcel, .. }) = read(&entry.path())? else { continue };
            match self.has_parents(&parcel.sealed).await? {
                true => move_change(&entry, own)?,
                false => left.push(parcel.op()),
            }
        }
        Ok(left)
    }

    /// What this key has kept in its outbox for another cluster.
    pub fn unconfirmed_in(&self, cluster: ogv_core::ClusterId) -> Result<Vec<Unconfirmed>> {
        self.files_kept_for(cluster).filter_map(|entry| read(&entry.path()).transpose()).collect()
    }

    fn files_kept_for(&self, cluster: ogv_core::ClusterId) -> impl Iterator<Item = fs::DirEntry> {
        let name = name_in(cluster, self.signer().key.public());
        self.outbox.iter().flat_map(move |own| fs::read_dir(own.with_file_name(&name))).flatten().flatten()
    }

    /// Whether the cluster has all that a change rests on.
    #[ogv_core::boxed]
    pub async fn has_parents(&self, change: &Sealed) -> Result<bool> {
        let named = change.operations().flat_map(|it| it.op.parents.iter().copied().chain([it.op.author]));
        let mut needed = BTreeSet::from_iter(named);
        change.operations().for_each(|own| _ = needed.remove(&own.id));
        for op in needed {
            match self.operation(op).await {
                Err(cause) if cause.code == Code::NotFound => return Ok(false),
                found => drop(found?),
            }
        }
        Ok(true)
    }

    /// A client for `request` alone, which never sends what was kept for another. Use it if an unconfirmed change
    /// must not land once its caller has asked for something else.
    pub fn apart_for(&self, request: &impl Serialize) -> Client {
        let mut all = self.session.outboxes.lock();
        all.retain(|_, it| Arc::strong_count(it) > 1 || !it.kept.lock().is_empty());
        let own = all.entry(name_of(request)).or_default().clone();
        drop(all);
        let (mut client, ending) = (self.apart_with(own), format!("-{}", name_of(request).short()));
        client.outbox = self.outbox.as_deref().and_then(Path::parent).map(|all| self.outbox_in(all, &ending));
        client
    }

    /// A file name for this client's cluster and key.
    pub(crate) fn owner(&self) -> String {
        self.named_for(self.signer().key.public())
    }

    fn named_for(&self, holder: impl std::fmt::Display) -> String {
        name_in(self.cluster().layout().layout.cluster, holder)
    }

    /// Lands what `plan` gives. If the same `request` was sent before and never confirmed, it sends that
    /// change again instead, so a repeat applies once.
    pub async fn once(
        &self,
        request: &impl Serialize,
        message: &str,
        plan: impl Future<Output = Result<Plan>>,
    ) -> Result<Landed> {
        let request =
            self.branch_name().map_or_else(|| name_of(request), |branch| name_of(&(request, branch)));
        self.unless_sent(Some(request), async { self.land_plan(plan.await?, message, Some(request)).await })
            .await
    }

    /// As [`Client::once`], for what is not made of edits, such as a tag or a grant.
    pub async fn once_signed(
        &self,
        request: &impl Serialize,
        signed: impl Future<Output = Result<Sealed>>,
    ) -> Result<Landed> {
        let request = Some(name_of(request));
        let landing =
            async { self.send_first(Unconfirmed { parcel: Arc::new(signed.await?.into()), request }).await };
        self.unless_sent(request, landing).await
    }

    /// Sends the unconfirmed changes, and then makes `landing` unless one of them was for `request`.
    pub(crate) async fn unless_sent(
        &self,
        request: Option<Hash>,
        landing: impl Future<Output = Result<Landed>>,
    ) -> Result<Landed> {
        let mut earlier = Vec::new();
        let landed = async {
            while let Some((change, sent)) = self.resend_one(request).await? {
                match sent {
                    _ if request.is_some() && change.request == request => return sent,
                    Ok(landed) => earlier.push(landed),
                    Err(cause) if cause.retryable() => {
                        fail!(Unavailable, "this change was not sent, because of an earlier one: {cause}")
                    }
                    Err(cause) => {
                        let message = format!("an earlier change was refused: {}", cause.message);
                        return Err(Error { message, ..cause });
                    }
                }
            }
            let own = |it: &Unconfirmed| it.request == request;
            let overtaken = {
                let mut all = self.session.outbox.overtaken.lock();
                all.iter().position(own).and_then(|place| all.remove(place))
            };
            match overtaken {
                Some(change) => Box::pin(self.send_kept(change)).await,
                None => landing.await,
            }
        };
        match landed.await {
            Ok(landed) => Ok(Landed { earlier, ..landed }),
            Err(cause) => Err(after_landing(&earlier, cause)),
        }
    }

    /// Does the `rest` of a request whose operation `op` has just been confirmed. If its caller is told to try again,
    /// the repeat is answered with `op`, as if that had not been confirmed.
    pub async fn finish<T>(&self, op: OpId, rest: impl Future<Output = Result<T>>) -> Result<T> {
        let confirmed = self.session.outbox.confirmed.lock().take_if(|it| it.parcel.op() == op);
        let ended = rest.await;
        if let Some(change) = confirmed.filter(|_| ended.as_ref().is_err_and(Error::retryable)) {
            drop(self.in_flight(change));
        }
        ended
    }

    /// Sends again each change that could not be confirmed.
    #[ogv_core::boxed]
    pub async fn resend(&self) -> Result<Vec<Landed>> {
        let mut landed = Vec::new();
        while let Some((_, sent)) =
            self.resend_one(None).await.map_err(|cause| after_landing(&landed, cause))?
        {
            landed.push(sent.map_err(|cause| after_landing(&landed, cause))?);
        }
        Ok(landed)
    }

    /// `request` is what its caller was asked to do.
    async fn resend_one(&self, request: Option<Hash>) -> Result<Option<(Unconfirmed, Result<Landed>)>> {
        if self.kept(request)?.is_empty() {
            return Ok(None);
        }
        let Ok(_turn) = tokio::time::timeout(self.timeout(), self.session.outbox.resending.lock()).await
        else {
            fail!(Unavailable, "this change was not sent, as an earlier one is still being sent again");
        };
        let Some(change) = self.kept(request)?.into_iter().next() else { return Ok(None) };
        let op = change.parcel.op();
        let sent = if change.request != request && Box::pin(self.is_a_saved_rule(&change)).await {
            self.give_up(op);
            Ok(Landed { op, token: self.token(), saved: true, read_back: true, ..Landed::default() })
        } else {
            Box::pin(self.send_kept(change.clone())).await
        };
        if sent.is_ok() && change.request.is_some() && change.request != request {
            let mut overtaken = self.session.outbox.overtaken.lock();
            overtaken.push_back(change.clone());
            (overtaken.len() > OVERTAKEN).then(|| overtaken.pop_front());
        }
        Ok(Some((change, sent)))
    }

    /// A rule is not confirmed while a seat is down. That concerns only the call that made it, and keeps back no other.
    async fn is_a_saved_rule(&self, Unconfirmed { parcel, .. }: &Unconfirmed) -> bool {
        parcel.sealed.operations().all(|it| matches!(it.op.body, Body::Protect(_)))
            && self.live().on_main().operation(parcel.op()).await.is_ok()
    }

    /// The changes that the next landing sends again first.
    pub fn unconfirmed(&self) -> Result<Vec<Unconfirmed>> {
        self.kept(None)
    }

    /// Whether an unconfirmed change outlives this process. It does not if its disk was full or read-only.
    pub fn is_on_disk(&self, op: OpId) -> bool {
        self.file_of(op).is_some_and(|file| file.exists())
    }

    /// The change that a repeat of `request` would be answered with.
    pub(crate) fn sent_for(&self, request: &impl Serialize) -> Result<Option<Unconfirmed>> {
        let (request, overtaken) = (Some(name_of(request)), self.session.outbox.overtaken.lock().clone());
        Ok(self.kept(request)?.into_iter().chain(overtaken).find(|change| change.request == request))
    }

    /// The last operation of that change.
    pub(crate) fn last_sent_for(&self, request: &impl Serialize) -> Result<Option<Signed>> {
        Ok(self.sent_for(request)?.and_then(|it| it.parcel.sealed.operations().last().cloned()))
    }

    /// For a call with the words of the unconfirmed `op`, whose subject has been made anew since. It may be a repeat or
    /// a new request, so it does nothing, and the next is new.
    pub(crate) fn outdated(&self, op: OpId, since: &str) -> Result<()> {
        self.give_up(op);
        fail!(Invalid, "nothing is done: the same was asked before with no answer, and since then {since}"; "look at that, and ask again if you mean it")
    }

    /// For an operation that must not be saved any more: whether an earlier call has had it saved. Fails, retryably,
    /// while a node may yet save that copy.
    pub(crate) async fn was_saved(&self, signed: &Signed) -> Result<bool> {
        let ops = vec![Submission { op: signed.bytes.clone(), receipts: Default::default() }];
        let saving = Saving { is_resent: true, is_given_up: true, ..ops.into() };
        match self.live().on_main().save(saving).await.remove(0) {
            Err(cause) if matches!(cause.code, Code::Invalid | Code::Forbidden) => Ok(false),
            saved => saved.map(|_| true),
        }
    }

    /// Sends a change no more.
    pub(crate) fn give_up(&self, op: OpId) {
        self.session.outbox.kept.lock().remove(&op);
        self.file_of(op).map(fs::remove_file);
    }

    /// A change that its program is still sending is left to that, unless it is for the same `request`.
    fn kept(&self, request: Option<Hash>) -> Result<Vec<Unconfirmed>> {
        let mut kept = self.session.outbox.kept.lock().clone();
        for entry in self.outbox.iter().flat_map(fs::read_dir).flatten().flatten() {
            // Its program removes the file before it lets go of it, so this comes before the read.
            let is_taken = is_being_sent(&entry.path());
            let found = read(&entry.path()).map_err(|cause| {
                let message = format!("cannot use {}: {}", entry.path().display(), cause.message);
                Error::new(cause.code, message).with_hint("remove it to give up that change")
            })?;
            let found = found.filter(|change| !is_taken || request.is_some() && change.request == request);
            kept.extend(found.map(|change| (change.parcel.op(), change)));
        }
        Ok(kept.into_values().collect())
    }

    pub(crate) async fn send_kept(&self, change: Unconfirmed) -> Result<Landed> {
        self.resending().send_first(change).await
    }

    pub(crate) async fn send_first(&self, change: Unconfirmed) -> Result<Landed> {
        // It goes where it was signed for, whichever branch the session has come to since.
        let is_work = change.parcel.sealed.operations().any(|it| it.op.work().is_some());
        let client = if is_work { self.clone() } else { self.on_main() };
        self.in_flight(change.clone()).answered(client.deliver_first(&change.parcel).await, false)
    }

    /// Whether a change has left this session. Until then, a land of a client that is [apart](Client::apart) can be
    /// dropped with nothing saved.
    pub fn has_sent(&self) -> bool {
        self.session.outbox.has_sent.load(Ordering::Relaxed)
    }

    pub(crate) fn in_flight(&self, change: Unconfirmed) -> InFlight<'_> {
        self.session.outbox.has_sent.store(true, Ordering::Relaxed);
        let lock = self.file_of(change.parcel.op()).filter(|file| !file.exists()).and_then(|file| {
            let bytes = codec::append(&(change.request, change.parcel.to_bytes()), vec![FORMAT]);
            // On a read-only disk a change can still land, and is kept in memory.
            write_locked(&file, &bytes).ok()
        });
        InFlight { client: self, change: Some(change), _lock: lock }
    }

    fn file_of(&self, op: OpId) -> Option<PathBuf> {
        Some(self.outbox.as_ref()?.join(op.to_string()))
    }
}

fn name_in(cluster: ogv_core::ClusterId, holder: impl std::fmt::Display) -> String {
    format!("{:016x}-{holder}", cluster.0)
}

fn move_change(entry: &fs::DirEntry, to: &Path) -> std::io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(to)?;
    match fs::rename(entry.path(), to.join(entry.file_name())) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        moved => moved,
    }
}

fn name_of(request: &impl Serialize) -> Hash {
    Hash::of(&codec::encode(request))
}

/// A failure must not hide what was landed on the way to it.
pub fn after_landing(earlier: &[Landed], cause: Error) -> Error {
    let ops = Vec::from_iter(earlier.iter().filter(|it| it.saved).map(|landed| landed.op.short())).join(", ");
    match &ops[..] {
        "" => cause,
        _ => Error {
            message: format!("the earlier operation {ops} is confirmed now, but {}", cause.message),
            ..cause
        },
    }
}

fn is_being_sent(file: &Path) -> bool {
    fs::File::open(file).is_ok_and(|file| matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock)))
}

const FORMAT: u8 = 2;

/// `None` for a file that another program is still writing, or has just removed.
fn read(file: &Path) -> Result<Option<Unconfirmed>> {
    if file.file_name().is_none_or(|name| name.as_encoded_bytes().starts_with(b".")) {
        return Ok(None);
    }
    let bytes = match fs::read(file) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let damaged = |_| error!(Corrupt, "it is damaged");
    let (request, parcel) = match bytes.split_first() {
        Some((1, rest)) => {
            let (request, op, stages): (Hash, OpId, Vec<Vec<Submission>>) =
                codec::decode(rest).map_err(damaged)?;
            (Some(request), Sealed::of_submissions(op, &stages)?.into())
        }
        Some((&FORMAT, rest)) => {
            let (request, parcel): (Option<Hash>, Vec<u8>) = codec::decode(rest).map_err(damaged)?;
            (request, Parcel::from_bytes(&parcel)?)
        }
        _ => return Err(Error::new(Code::UnsupportedVersion, "a later release of ogv wrote it")),
    };
    Ok(Some(Unconfirmed { parcel: Arc::new(parcel), request }))
}
