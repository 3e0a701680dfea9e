//! Appends a line to a file: `append URL PATH LINE`.

use ogv_client::edit::Draft;
use ogv_client::types::api::Target;
use ogv_client::{Home, Options};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [url, path, line] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("give a URL, a path and a line".into());
    };
    let home = Home::locate()?;
    let client = home.connect(url, home.key()?, Options::default()).await?;
    client.latest().await?;

    let (view, mut draft) = (client.read_path(path.as_str()).await?, Draft::new());
    draft.splice(&view, view.total_lines..view.total_lines, format!("{line}\n"))?;
    let landed = client.land(draft, "Append a line").await?;
    println!("landed {}, in {} conflicts", landed.op.short(), landed.conflicts.len());

    for line in client.blame(Target::File(view.file), None).await?.lines() {
        print!("{}: {}", line.name, String::from_utf8_lossy(line.text));
    }
    Ok(())
}
