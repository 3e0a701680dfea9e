use std::path::PathBuf;

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::TryStreamExt;
use ogv_core::split_lines;
use serde_json::json;

use crate::context::Context;
use crate::options::TreeArgs;

/// Print a file as the repository has it
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv cat README.md\n  ogv cat Cargo.toml --at v1.0")]
pub struct Args {
    path: PathBuf,
    #[command(flatten)]
    tree: TreeArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let path = cx.path(&args.path)?;
    let client = cx.read_tree(&args.tree).await?;
    let view = client.read_path(path.clone()).await?;
    let mut out = cx.out();
    if cx.json {
        let bytes = client.bytes(&view.lines).await?;
        let text = str::from_utf8(&bytes).ok();
        let (mode, encoded) = (view.last_entry.mode, text.is_none().then(|| STANDARD.encode(&bytes)));
        let token = client.token().to_string();
        out.json(
            &json!({"path": path.to_string(), "mode": mode, "text": text, "base64": encoded, "token": token}),
        )?;
    } else if let Some(blob) = &view.lines.blob {
        let mut chunks = client.blob(blob);
        while let Some(chunk) = chunks.try_next().await? {
            out.content(&chunk)?;
        }
    } else {
        for line in split_lines(&view.lines.text) {
            match line.strip_suffix(b"\r\n").filter(|_| out.terminal) {
                Some(text) => out.content(text).and_then(|()| out.content(b"\n"))?,
                None => out.content(line)?,
            }
        }
    }
    out.finish()
}
