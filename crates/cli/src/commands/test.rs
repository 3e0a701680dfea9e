use std::io::Write;

use anyhow::Result;
use ogv_client::{Acted, Snapshot, TreeToTest};
use serde_json::json;

use crate::context::Context;
use crate::failure::NothingFound;
use crate::output::Safe;
use crate::tester::TestArgs;

/// Run a test on a branch, and record whether it passed
///
/// The command runs in a copy of the branch's tree as the nodes have it, so local changes are not tested. This exits
/// with 1 if the test fails, and the end of its output is then recorded too.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv test retries --as unit -- make check")]
pub struct Args {
    /// The branch [default: the working copy's]
    name: Option<String>,
    #[command(flatten)]
    test: TestArgs,
}

pub async fn run(Args { name, test }: Args, cx: &Context) -> Result<()> {
    let (name, client) = (super::branch::named(name, cx)?, cx.connect().await?);
    let (tested, mut tester) = (client.acknowledged().await?, test.tester(1, &[], client.own_key(), cx)?);
    let base = Snapshot::at(&client, tested.clone()).on_branch(&name)?;
    base.branch_at().await?.require_clean("tested").await?;
    tester.echoes = true;
    let failure = tester.test(Default::default(), TreeToTest { base, changes: Default::default() }).await?;
    let (passed, message) = (failure.is_none(), failure.map(|it| it.why).unwrap_or_default());
    let Acted { op, state, token } = client.record_test(&name, tested, &test.test, passed, &message).await?;
    cx.print(&json!({"passed": passed, "op": op, "state": state, "token": token.to_string()}), |out| {
        let test = Safe::new(&test.test);
        Ok(match message.lines().next() {
            None => writeln!(out, "{name} passes {test}."),
            Some(why) => writeln!(out, "{name} fails {test} ({}).", Safe::new(why)),
        }?)
    })?;
    if passed { Ok(()) } else { Err(NothingFound.into()) }
}
