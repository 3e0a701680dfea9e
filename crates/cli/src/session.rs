//! Which repository a command talks to, with which key, and at which cut.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use ogv_client::{Client, Home, Landed, Options, Plan, Sightings};
use ogv_core::{Body, Code, Error, Hash, RepoPath, SecretKey, Signed, Token, codec, fail};
use ogv_workdir::WorkingCopy;

use crate::context::Context;
use crate::describe::tell_of_earlier;
use crate::options::{NOW, ReadArgs, TreeArgs};
use crate::output::hint;

/// For an empty answer, which a misspelt path would give too.
pub async fn hint_if_absent(client: &Client, scope: &RepoPath) -> ogv_core::Result<()> {
    if !client.has(scope).await? {
        hint(format!("the tree has nothing at {scope:?}; check its spelling"));
    }
    Ok(())
}

impl Context {
    /// From `--key`, or else the working copy's. `None` is the user's own.
    pub fn key_file(&self) -> Result<Option<&Path>> {
        Ok(match &self.key {
            Some(file) => Some(file),
            None => self.home()?.and_then(|home| home.settings.key.as_deref()),
        })
    }

    /// The user's own key is made on first use.
    pub fn secret_key(&self) -> Result<SecretKey> {
        Ok(match self.key_file()? {
            Some(file) => ogv_client::read_key(file)?,
            None => Home::locate()?.key()?,
        })
    }

    pub fn client_options(&self) -> Options {
        let options = Options::default();
        Options {
            timeout: self.timeout.unwrap_or(options.timeout),
            wait_for_node: self.timeout.is_some(),
            ..options
        }
    }

    /// From `--url`, or else the working copy's.
    pub fn repository_url(&self) -> Result<&str> {
        match self.url.as_ref().or(self.home()?.map(|home| &home.settings.url)) {
            Some(url) => Ok(url),
            None => {
                bail!("this is not a working copy, and no repository is named; give --url or set OGV_URL")
            }
        }
    }

    /// Connects to `--url`, or else to the working copy's repository, with that copy's token.
    pub async fn connect(&self) -> Result<Client> {
        let client = self.connect_to(self.repository_url()?).await?;
        self.stray_url_guard()?(&client)?;
        self.follow_token(&client)?;
        Ok(client)
    }

    /// Refuses a client of another cluster than the working copy's, if only `OGV_URL` led there. A variable that was
    /// set for another project is easily forgotten, unlike an option.
    pub fn stray_url_guard(&self) -> Result<impl Fn(&Client) -> ogv_core::Result<()> + use<>> {
        let overrides = |home: &&ogv_workdir::Home| self.url.as_ref() != Some(&home.settings.url);
        let own = self.home()?.filter(|_| self.url_is_inherited).filter(overrides);
        let own = own.map(|home| home.token().cluster);
        Ok(move |client: &Client| {
            if own.is_some_and(|own| own != client.cluster().layout().layout.cluster) {
                fail!(
                    ForeignToken,
                    "OGV_URL does not name the cluster that this working copy was cloned from; unset OGV_URL, or \
                     give --url if you mean that one"
                );
            }
            Ok(())
        })
    }

    /// Starts `client` at the working copy's token, which moves on with it.
    pub fn follow_token(&self, client: &Client) -> Result<()> {
        // `--url` may name another cluster, to which this copy's token means nothing.
        if let Some(token) =
            self.home()?.map(|home| home.token()).filter(|token| client.observe(token).is_ok())
        {
            self.session.client.set((client.clone(), token)).ok();
        }
        Ok(())
    }

    /// As [`Context::connect`], for a command that compares the working copy with the cluster that it came from.
    pub async fn connect_origin(&self) -> Result<Client> {
        let client = self.connect_to(self.repository_url()?).await?;
        self.follow_token(&client)?;
        if self.session.client.get().is_none() {
            fail!(
                ForeignToken,
                "this working copy was cloned from another cluster than {}; leave out --url and unset OGV_URL. \
                 If the repository was restored there, run `ogv sync --restored URL`",
                self.repository_url()?
            );
        }
        Ok(client)
    }

    /// The same, for a command that sends the copy's unconfirmed land again. A failure says nothing about that one.
    pub async fn connect_for(&self, copy: &ogv_workdir::WorkingCopy) -> Result<Client> {
        match (self.connect_origin().await, copy.unconfirmed()) {
            (Err(cause), Ok(Some(op))) => Err(cause
                .context(format!("your land {} may have been saved, and cannot be confirmed", op.short()))),
            (connected, _) => connected,
        }
    }

    pub async fn connect_to(&self, url: &str) -> Result<Client> {
        let client = Home::locate()?.connect(url, self.secret_key()?, self.client_options()).await?;
        self.session.connected.set(client.clone()).ok();
        Ok(client)
    }

    pub fn connected(&self) -> Option<&Client> {
        self.session.connected.get()
    }

    /// Lands what `plan` gives, and keeps it on disk until it is confirmed. A repeat of `request` sends that again,
    /// and this says whether it did.
    pub async fn once(
        &self,
        client: &Client,
        request: &impl serde::Serialize,
        message: Option<&str>,
        plan: impl Future<Output = ogv_core::Result<Plan>>,
    ) -> Result<(Landed, bool)> {
        let client = client.with_outbox(&Home::locate()?.0);
        let kept = || Ok::<_, Error>(Vec::from_iter(client.unconfirmed()?.iter().map(|it| it.parcel.op())));
        let before = kept()?;
        match client.once(request, message.unwrap_or_default(), plan).await {
            Err(cause) if cause.code == Code::NotConfirmed => {
                let ops = Vec::from_iter(kept()?.iter().map(|op| op.short())).join(", ");
                let (fate, hint) = match kept()?.into_iter().all(|op| client.is_on_disk(op)) {
                    true => ("is kept", "the next `ogv decide`, `undo`, `land` or `sync` sends it again"),
                    false => (
                        "could not be written to OGV_HOME, so nothing sends it again",
                        "once the cluster answers, run the command again unless `ogv log` has that operation",
                    ),
                };
                let error = Error { message: format!("operation {ops} {fate}: {}", cause.message), ..cause };
                Err(error.with_hint(hint).into())
            }
            Ok(landed) if before.contains(&landed.op) => {
                tell_of_earlier(std::slice::from_ref(&landed));
                Ok((landed, true))
            }
            landed => Ok((landed?, false)),
        }
    }

    /// Sends again the decisions and undos that were not confirmed.
    pub async fn resend(&self, client: &Client) -> Result<()> {
        tell_of_earlier(&client.with_outbox(&Home::locate()?.0).resend().await?);
        Ok(())
    }

    /// Does `work` with an outbox for this `request` alone. If that is not confirmed, running the command again
    /// succeeds, whatever has been run in between.
    pub async fn repeatable<T>(
        &self,
        client: &Client,
        request: &impl serde::Serialize,
        work: impl AsyncFnOnce(&Client) -> ogv_core::Result<T>,
    ) -> Result<T> {
        let (all, cluster) = (repeatables()?, client.cluster().layout().layout.cluster);
        let named =
            |holder: [u8; 32]| all.join(Hash::of(&codec::encode(&(Hash(holder), cluster, request))).short());
        // Version 0.2 named it for the grant, which a renewal changes.
        let former = Some(named(client.signer().author.0)).filter(|it| it.exists());
        let directory = former.unwrap_or_else(|| named(client.signer().key.public().0));
        let done = work(&client.with_outbox(&directory)).await;
        if !done.as_ref().is_err_and(ogv_core::Error::retryable) {
            std::fs::remove_dir_all(directory).ok();
        }
        Ok(done?)
    }

    /// Describes the [`Context::repeatable`] commands that another cluster has left unconfirmed.
    pub fn unrepeated(&self, client: &Client, cluster: ogv_core::ClusterId) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for directory in std::fs::read_dir(repeatables()?).into_iter().flatten().flatten() {
            for change in client.with_outbox(&directory.path()).unconfirmed_in(cluster)? {
                let sealed = &change.parcel.sealed;
                found.extend(sealed.operations().find(|it| it.id == sealed.op).map(describe));
            }
        }
        Ok(found)
    }

    /// What this key was last shown of each conflict, in this working copy or outside any.
    pub fn sightings(&self, client: &Client) -> Result<Sightings> {
        let directory = match self.home()? {
            Some(home) => home.root.join(".ogv"),
            None => Home::locate()?.0,
        };
        Ok(Sightings::open(&directory, client))
    }

    /// The working copy that the current directory is in, if any.
    pub fn home(&self) -> Result<Option<&ogv_workdir::Home>> {
        let find = || ogv_workdir::Home::find(&std::env::current_dir()?);
        Ok(self.session.home.get_or_init(find).as_ref().map_err(Clone::clone)?.as_ref())
    }

    /// Locks the working copy until it is dropped.
    pub async fn working_copy(&self) -> Result<WorkingCopy> {
        Ok(WorkingCopy::open(self.home_to_open()?, self.client_options().timeout, ogv_git::rule_files)?)
    }

    /// The same, for a command that only shows changes.
    pub fn working_copy_to_show(&self) -> Result<WorkingCopy> {
        Ok(WorkingCopy::open_to_show(
            self.home_to_open()?,
            self.client_options().timeout,
            ogv_git::rule_files,
        )?)
    }

    fn home_to_open(&self) -> Result<ogv_workdir::Home> {
        let Some(home) = self.home()? else {
            bail!("this is not a working copy; make one with `ogv clone URL DIR`, and run this inside it")
        };
        // Only the first call in a process sizes the pool.
        rayon::ThreadPoolBuilder::new().num_threads(home.useful_threads()).build_global().ok();
        Ok(home.clone())
    }

    /// Lets the next command in this working copy see all that this one did.
    pub fn remember_token(&self) {
        if let (Some((client, began)), Ok(Some(home))) = (self.session.client.get(), self.home()) {
            // A working copy on a read-only disk can still be read from.
            home.remember(began, &client.token()).ok();
        }
    }

    /// As [`Context::connect`], and sees all that was acknowledged before now.
    pub async fn connect_latest(&self) -> Result<Client> {
        let client = self.connect().await?;
        client.latest().await?;
        Ok(client)
    }

    pub async fn read(&self, cut: &ReadArgs) -> Result<Client> {
        cut.aim(self.connect().await?).await
    }

    /// As [`Context::read`], for a command that shows the tree or its history.
    pub async fn read_tree(&self, TreeArgs { on, cut }: &TreeArgs) -> Result<Client> {
        let client = on.aim(self.connect().await?, self)?;
        if on.branch.is_some() { cut.aim(client).await } else { self.at_pin(client, cut).await }
    }

    /// The branch that the working copy is on, unless that is main.
    pub fn own_branch(&self) -> Option<&str> {
        // Another cluster's branch of that name is not the copy's.
        let is_own = |home: &&ogv_workdir::Home| {
            self.connected().is_none_or(|it| it.cluster().layout().layout.cluster == home.token().cluster)
        };
        let home = self.home().ok().flatten()?;
        self.session.branch.get_or_init(|| ogv_workdir::branch_of(home)).as_deref().filter(|_| is_own(&home))
    }

    /// Refuses a `command` that is only for main in a working copy that is on a branch. Connect first.
    pub fn require_main(&self, command: &str) -> ogv_core::Result<()> {
        let Some(name) = self.own_branch() else { return Ok(()) };
        fail!(
            Invalid, "`ogv {command}` is only for main, and this working copy is on the branch {name}";
            "run `ogv switch main` first, or run it outside this copy with --url"
        )
    }

    /// Aims at `cut`, or else at the one that was chosen for the working copy.
    pub async fn at_pin(&self, client: Client, cut: &ReadArgs) -> Result<Client> {
        match self.pin(cut)?.filter(|pin| pin.cluster == client.cluster().layout().layout.cluster) {
            Some(pin) => {
                if !self.json {
                    hint("this is the cut that the working copy is at; `--at now` gives the newest");
                }
                Ok(client.at(pin))
            }
            None => cut.aim(client).await,
        }
    }

    /// As [`Context::read_everything`], but in a copy that is at a chosen cut, that one.
    pub async fn read_whole_tree(&self, cut: &ReadArgs) -> Result<Client> {
        if self.pin(cut)?.is_some() {
            self.at_pin(self.connect().await?, cut).await
        } else {
            self.read_everything(cut).await
        }
    }

    /// The cut that was chosen for the working copy, unless the command names one.
    fn pin(&self, cut: &ReadArgs) -> Result<Option<Token>> {
        Ok(self.home()?.filter(|_| !cut.is_given()).and_then(ogv_workdir::pin_of))
    }

    /// As [`Context::read`], for a result that is kept or vouched for. With no cut named, every group must answer.
    pub async fn read_everything(&self, cut: &ReadArgs) -> Result<Client> {
        if cut.is_given() && cut.at.as_deref() != Some(NOW) {
            return self.read(cut).await;
        }
        let client = self.connect().await?;
        client.everything().await.map_err(|cause| {
            if !cause.retryable() {
                return cause;
            }
            let message = format!(
                "not every replica group was heard, or a change is in doubt, so work could be left out: {}",
                cause.message
            );
            ogv_core::Error { message, ..cause }
                .with_hint("see `ogv cluster status` and try again, or name a cut with --after")
        })?;
        if cut.is_given() { Ok(client.live().snapshot().await?) } else { Ok(client) }
    }

    /// A path argument: from the current directory in a working copy, and otherwise from the root.
    pub fn path(&self, path: &Path) -> Result<RepoPath> {
        Ok(match self.home()? {
            Some(home) => home.locate(&std::env::current_dir()?, path)?,
            None => ogv_workdir::from_root(path)?,
        })
    }

    pub fn paths(&self, paths: &[PathBuf]) -> Result<Vec<RepoPath>> {
        paths.iter().map(|path| self.path(path)).collect()
    }

    /// As [`Context::path`], or the whole tree.
    pub fn scope(&self, path: Option<&Path>) -> Result<RepoPath> {
        path.map_or(Ok(RepoPath::default()), |path| self.path(path))
    }
}

fn repeatables() -> Result<std::path::PathBuf> {
    Ok(Home::locate()?.0.join("repeatable"))
}

fn describe(Signed { id, op, .. }: &Signed) -> String {
    match (&op.body, op.merging()) {
        (Body::Tag(tag), _) => format!("the tag {:?}", tag.name),
        (Body::Branch(act), _) => format!("operation {} on the branch {}", id.short(), act.name),
        (_, Some(merging)) => {
            format!("the merge of {}", Vec::from_iter(merging.merges.iter().map(|it| &*it.name)).join(", "))
        }
        (Body::Revoke(key), _) => format!("the revocation of the key {key}"),
        (Body::Protect(_), _) => "a change to the protected paths".into(),
        _ => format!("operation {} {:?}", id.short(), op.message),
    }
}
