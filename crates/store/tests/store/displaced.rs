//! A real disk whose files are taken away while they are in use.

use std::fs;

use ogv_disk::{Disk, RealDisk};

#[tokio::test]
async fn a_log_that_was_closed_and_removed_is_not_made_again_and_stops_the_others() {
    let directory = tempfile::tempdir().unwrap();
    let (disk, path) = (RealDisk::new(directory.path()).unwrap(), |name| directory.path().join(name));
    let current = disk.open_lasting("packs/current").unwrap();
    disk.open_lasting("packs/old").unwrap().sync().await.unwrap();

    fs::rename(path("packs/old"), path("aside")).unwrap();
    assert!(disk.open_lasting("packs/old").is_err() && !path("packs/old").exists());
    assert!(disk.check_lasting().is_err() && current.sync().await.is_err());

    fs::rename(path("aside"), path("packs/old")).unwrap();
    current.sync().await.unwrap();
}

#[test]
fn a_ballot_is_not_written_into_a_directory_that_has_taken_the_datas_place() {
    let directory = tempfile::tempdir().unwrap();
    let data = directory.path().join("data");
    let disk = RealDisk::new(&data).unwrap();
    disk.replace("ballot", b"1").unwrap();

    fs::remove_dir_all(&data).unwrap();
    assert!(disk.replace("ballot", b"2").is_err() && !data.exists());
    fs::create_dir(&data).unwrap();
    assert!(disk.replace("ballot", b"2").is_err() && disk.open("ballot.spare").is_err());
}
