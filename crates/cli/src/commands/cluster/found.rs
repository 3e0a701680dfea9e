//! The options of a first run, which `serve`, `cluster up` and `cluster plan` share.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use ogv_core::Placement;
use ogv_server::{ClusterDir, Founding, Host, Origin, Runner};

use crate::context::Context;
use crate::output;

#[derive(clap::Args)]
#[command(next_help_heading = "On the first run")]
pub struct FirstRun {
    /// Your name, as the first admin [default: $USER]
    #[arg(long, conflicts_with = "restore")]
    name: Option<String>,
    /// Start from a bundle, with its history, keys and tags; name the rest of a chain after it
    #[arg(long, value_name = "FILE")]
    restore: Vec<PathBuf>,
    /// Several values of the option itself would swallow the directory in `--restore FILE DIR`.
    #[arg(hide = true, requires = "restore", value_name = "FILE")]
    rest_of_chain: Vec<PathBuf>,
    /// With global placement on two regions, what an acknowledged write must outlive
    #[arg(long, value_parser = super::outlive::choices(), default_value = "region")]
    outlive: ogv_core::Outlive,
}

pub fn placements() -> impl TypedValueParser<Value = Placement> {
    let named = |name: String| if name == "global" { Placement::Global } else { Placement::Regional };
    PossibleValuesParser::new(["global", "regional"]).map(named)
}

impl FirstRun {
    /// The cluster in `dir`, unless this is a first run. A restore always is, and never replaces data.
    pub fn existing(&self, dir: &Path) -> Result<Option<ClusterDir>> {
        (self.restore.is_empty() && ClusterDir::exists(dir)).then(|| ClusterDir::open(dir)).transpose()
    }

    pub async fn found(
        self,
        dir: &Path,
        placement: Placement,
        hosts: Vec<Host>,
        runner: Runner,
        cx: &Context,
    ) -> Result<ClusterDir> {
        let user = || std::env::var("USER").ok().filter(|name| !name.is_empty());
        let mut bar =
            (!self.restore.is_empty()).then(|| output::progress("Checking and restoring the bundle"));
        let origin = match self.restore.is_empty() {
            false => Origin::Bundles([self.restore, self.rest_of_chain].concat()),
            true => Origin::New(self.name.or_else(user).unwrap_or("admin".into())),
        };
        let cluster = ClusterDir::found(
            dir,
            Founding { origin, key: cx.secret_key()?, placement, outlive: self.outlive, hosts, runner },
        )
        .await?;
        if bar.take().is_some() {
            output::hint(format!(
                "once it runs, `ogv cluster upgrade {}` grants the new nodes their key",
                dir.display()
            ));
        }
        let layout = &cluster.layout.layout;
        if layout.members().count() > 1 && layout.groups.iter().any(|group| group.seats.len() < 3) {
            output::hint(
                "a replica group has fewer than three seats, so it cannot go on without one; \
                 that takes three nodes, and with regional placement three in each region",
            );
        }
        super::outlive::explain(layout);
        Ok(cluster)
    }
}
