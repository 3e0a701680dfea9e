//! `git-remote-ogv`: speaks the protocol of `gitremote-helpers`, and only pushes.

use std::collections::BTreeMap;
use std::io::{BufRead, Write};

use anyhow::{Result, bail};
use ogv_client::MAIN;
use ogv_core::{Code, fail};
use ogv_git::{Local, ObjectId, Push, Pushed, Pusher, Refusal, Rejection};

use crate::context::Context;
use crate::options::LabelArgs;
use crate::output::{self, Safe, hint, style, warn};

#[derive(clap::Args)]
pub struct Args {
    /// The name of Git's remote
    remote: String,
    /// What follows `ogv::` in its URL
    #[arg(value_name = "URL")]
    address: String,
    #[command(flatten)]
    labels: LabelArgs,
}

#[derive(Default)]
struct Options {
    is_dry_run: bool,
    is_quiet: bool,
    names_format: bool,
    leases: BTreeMap<String, ObjectId>,
    /// Those of `git push -o`.
    given: BTreeMap<String, String>,
}

impl Options {
    /// Whether it knows the option.
    fn set(&mut self, name: &str, value: &str) -> Result<bool> {
        match (name, &*ogv_git::unquoted(value)?) {
            // It never asks for a signature.
            ("pushcert", "if-asked" | "false") => {}
            ("dry-run", value) => self.is_dry_run = value == "true",
            ("verbosity", level) => self.is_quiet = level == "0",
            ("object-format", _) => self.names_format = true,
            ("progress" | "force-if-includes", _) => {}
            ("cas", lease) if let Some((reference, id)) = lease.rsplit_once(':') => {
                self.leases.insert(reference.into(), id.parse()?);
            }
            ("push-option", option) => match option.split_once('=') {
                Some((key @ ("from" | "base"), value)) => _ = self.given.insert(key.into(), value.into()),
                _ => bail!("ogv has no push option {option:?}; it has `from=TAG` and `base=COMMIT`"),
            },
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn of<'a>(&'a self, refspec: &'a str) -> Push<'a> {
        let (source, reference) = refspec.rsplit_once(':').unwrap_or_default();
        Push {
            source: Some(source.strip_prefix('+').unwrap_or(source)).filter(|it| !it.is_empty()),
            reference,
            is_forced: source.starts_with('+'),
            lease: self.leases.get(reference).copied(),
            from: self.given.get("from").map(String::as_str),
            base: self.given.get("base").map(String::as_str),
            is_dry_run: self.is_dry_run,
        }
    }
}

pub async fn run(Args { remote, address, labels }: Args, cx: &Context) -> Result<()> {
    let (local, mut out) = (Local::open()?, std::io::stdout());
    let (mut options, mut pusher, mut batch) = (Options::default(), None, Vec::new());
    for line in std::io::stdin().lock().split(b'\n') {
        let line = String::from_utf8_lossy(&line?).into_owned();
        match (line.split_once(' ').unwrap_or((&line, "")), &mut pusher) {
            (("capabilities", _), _) => writeln!(out, "push\noption\nobject-format\n")?,
            (("option", option), _) => {
                let (name, value) = option.split_once(' ').unwrap_or((option, ""));
                writeln!(out, "{}", if options.set(name, value)? { "ok" } else { "unsupported" })?
            }
            (("list", "for-push"), _) => {
                let client = cx.connect_to(&address).await?;
                let listed = pusher
                    .insert(Pusher::new(&client, &local, remote.clone(), labels.map()).await?)
                    .list()
                    .await?;
                if options.names_format {
                    writeln!(out, ":object-format {}", local.object_format)?;
                }
                for (name, tip) in listed {
                    let tip = tip
                        .map(|it| it.to_string())
                        .filter(|it| (it.len() == 40) == (local.object_format == "sha1"));
                    writeln!(out, "{} {name}", tip.as_deref().unwrap_or("?"))?;
                }
                writeln!(out)?
            }
            (("push", refspec), _) => batch.push(refspec.to_owned()),
            (("", _), Some(pusher)) if !batch.is_empty() => {
                for refspec in batch.drain(..) {
                    let push = options.of(&refspec);
                    out.write_all(
                        answer(
                            push.reference,
                            pusher.push(&push).await,
                            options.is_quiet || options.is_dry_run,
                        )
                        .as_bytes(),
                    )?;
                }
                writeln!(out)?
            }
            (("", _), _) => break,
            _ => fail!(
                Invalid, "an `ogv::` URL only takes pushes";
                "fetch from the mirror, and make this URL the remote's `pushurl`"
            ),
        }
        out.flush()?;
    }
    Ok(())
}

/// Tells the user, and gives the lines for Git.
fn answer(reference: &str, outcome: Result<Pushed, Rejection>, is_quiet: bool) -> String {
    let name = reference.splitn(3, '/').last().unwrap_or_default();
    match outcome {
        Ok(Pushed { is_mirrored, merged_as, clashes }) => {
            let said = merged_as.map_or("main has all of that already".into(), |op| {
                format!("main has it, as {}", op.short())
            });
            if !is_quiet && (merged_as.is_some() || name == MAIN) {
                output::to_stderr(style::NAME, "ogv", said);
            }
            clashes
                .iter()
                .for_each(|path| warn(&format!("the push is saved, but {name} has a conflict in {path:?}")));
            if !clashes.is_empty() {
                hint(format!(
                    "run `git pull --rebase origin main` and push with `--force`, or see `ogv conflicts --branch {name}`"
                ));
            }
            // Git would move its tracking reference. While the mirror lags, a pull would then take the change out of the user's files.
            let instead = is_mirrored.then(|| format!("option refname refs/ogv/{name}\n"));
            format!("ok {reference}\n{}", instead.unwrap_or_default())
        }
        Err(Rejection { reason, cause }) => {
            output::to_stderr(style::BAD, "error", Safe::lines(&format!("{name}: {}", cause.message)));
            match cause.code {
                Code::NotConfirmed => hint("it may still land; push again, which cannot apply it twice"),
                _ => cause.hint.iter().for_each(hint),
            }
            let reason = match reason {
                Some(Refusal::Behind) => "fetch first",
                Some(Refusal::NotFastForward) => "non-fast forward",
                Some(Refusal::StaleLease) => "stale info",
                None if cause.retryable() => "try again",
                None => "refused by ogv",
            };
            format!("error {reference} {reason}\n")
        }
    }
}
