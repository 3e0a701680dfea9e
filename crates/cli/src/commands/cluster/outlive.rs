//! Whether a write waits for a second region where one could save it alone.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use ogv_core::{Layout, Outlive, Placement, fail};
use serde_json::json;

use super::change::{Force, change};
use crate::context::Context;
use crate::output;

/// Choose what an acknowledged write must outlive
///
/// This matters with global placement on two regions, or after growing from fewer than three. With `region`, a write
/// waits until two regions have it, so none is taken while one of two is down. With `machine`, the first region writes on
/// alone, and takes its newest writes with it if it is destroyed.
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = choices())]
    what: Outlive,
    /// A cluster's directory [default: the cluster at --url]
    dir: Option<PathBuf>,
}

pub fn choices() -> impl TypedValueParser<Value = Outlive> {
    let named = |name: String| if name == "region" { Outlive::Region } else { Outlive::Machine };
    PossibleValuesParser::new(["region", "machine"]).map(named)
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = super::connect(args.dir.as_deref(), cx).await?;
    if args.what == Outlive::Machine {
        super::marks::require_lasting_homes(&client.cluster().layout().layout, &client.status().await?)?;
    }
    let set = |layout: &mut Layout| {
        if args.what == Outlive::Region && !spans_regions(layout) {
            fail!(Invalid, "a write can outlive a region only with global placement on two or more");
        }
        layout.set_outlive(args.what);
        Ok(())
    };
    let layout = change(&client, Force::default(), set).await?.layout;
    if args.what == Outlive::Region {
        // What was acknowledged before may still be in one region only.
        client.acknowledged().await?;
        client.confirm_seen().await?;
    }
    explain(&layout);
    cx.print(&json!({"layout_version": layout.version, "outlives": in_force(&layout)}), |out| {
        Ok(match in_force(&layout) {
            "nothing" => writeln!(out, "An acknowledged write may be on one disk only."),
            fault => writeln!(out, "An acknowledged write outlives any one {fault}."),
        }?)
    })
}

/// Settles the matter for a layout that has gained nodes. Writes cannot wait for a region that has yet to start.
pub fn grow(layout: &mut Layout, old: &Layout, chosen: Option<Outlive>) -> Result<()> {
    let leaves_one_region = spans_regions(layout) && !spans_regions(old);
    if leaves_one_region && layout.regions().len() == 2 && chosen.is_none() {
        fail!(
            Invalid, "on two regions, writes either stop while one is down or can be lost with one";
            "add a third as well, or choose with `--outlive region` or `--outlive machine`"
        );
    }
    layout.set_outlive(match chosen.unwrap_or(old.outlive()) {
        Outlive::Region if leaves_one_region || old.outlive() == Outlive::Growing => Outlive::Growing,
        outlive => outlive,
    });
    Ok(())
}

fn spans_regions(layout: &Layout) -> bool {
    layout.placement == Placement::Global && layout.regions().len() > 1
}

/// The first group that takes writes which one of several regions can save alone, with that region.
fn exposed(layout: &Layout) -> Option<(usize, &str)> {
    let mut open = layout.groups.iter().enumerate().filter(|(_, group)| !group.retired);
    open.find_map(|(index, group)| Some((index, layout.home_of(group)?))).filter(|_| spans_regions(layout))
}

pub fn in_force(layout: &Layout) -> &'static str {
    let is_safe = layout.outlive() == Outlive::Region || exposed(layout).is_none();
    match lone_seat(layout) {
        _ if spans_regions(layout) && is_safe => "region",
        Some(_) => "nothing",
        None => "machine",
    }
}

/// The first group that takes writes and has one seat.
fn lone_seat(layout: &Layout) -> Option<usize> {
    layout.groups.iter().position(|group| !group.retired && group.seats.len() == 1)
}

/// Says what the setting costs or risks, where it makes a difference.
pub fn explain(layout: &Layout) {
    if let Some(group) = lone_seat(layout).filter(|_| !spans_regions(layout) && layout.groups.len() > 1) {
        output::warn(&format!(
            "group {group} has one seat, so its writes can be lost with one disk; `ogv cluster retire` it once a group has three"
        ));
    }
    let Some((group, region)) = exposed(layout) else { return };
    let cause = format!("group {group} has most of its seats in {region:?}");
    let cure = match layout.outlive() {
        Outlive::Region if layout.regions().len() == 2 => {
            return output::hint(
                "a write waits for both regions, so none is taken while one is down; see `ogv cluster outlive`",
            );
        }
        Outlive::Region => {
            return output::hint(format!(
                "{cause}, so its writes wait for another region too; `ogv cluster retire` it once a group spans three"
            ));
        }
        Outlive::Machine => "`ogv cluster outlive region` ends that",
        Outlive::Growing => "`ogv cluster rebalance` ends that, once the new nodes are ready",
    };
    output::warn(&format!("{cause}, so its newest writes are lost if that region is destroyed; {cure}"));
}
