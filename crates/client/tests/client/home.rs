use ogv_client::{Home, create_key, read_key};
use ogv_core::Code;
use ogv_net::Url;

#[test]
fn a_key_is_made_once_and_never_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    let home = Home(dir.path().join("new/ogv"));
    let made = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(|| home.key().unwrap().public())).map(|thread| thread.join().unwrap())
    });
    assert_eq!(create_key(&home.key_path()).err().unwrap().code, Code::Invalid);
    assert_eq!(made, [read_key(&home.key_path()).unwrap().public(); 8]);
}

#[test]
fn a_key_file_is_read_as_saved_or_refused_with_its_cause() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("key");
    let code = || read_key(&path).err().map(|error| error.code);
    assert_eq!(code(), Some(Code::Io));
    create_key(&path).unwrap();
    let good = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, good.replace("1,", "1;")).unwrap();
    assert!(read_key(&path).err().unwrap().message.contains("at line 2"));
    let saved = [
        (good.replace("\"format\": 1", "\"format\": 2"), Some(Code::UnsupportedVersion)),
        (good[..good.len() / 2].into(), Some(Code::Malformed)),
        ("[1]".into(), Some(Code::Malformed)),
        (format!("\u{feff}{}", good.replace('\n', "\r\n")), None),
    ];
    for (text, expected) in saved {
        std::fs::write(&path, text).unwrap();
        assert_eq!(code(), expected);
    }
    #[cfg(unix)]
    {
        std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o644)).unwrap();
        assert_eq!(code(), Some(Code::Forbidden));
    }
}

#[test]
fn a_plain_url_needs_a_remembered_pin() {
    let dir = tempfile::tempdir().unwrap();
    let home = Home(dir.path().into());
    let pin = |urls: &str| {
        home.pin(&Url::parse_list(urls).unwrap()).map(|pin| pin.to_string()).map_err(|it| it.code)
    };
    let (one, two) = ("1".repeat(32), "2".repeat(32));
    assert_eq!(pin("https://a:1"), Err(Code::Untrusted));
    home.remember("a:1", one.parse().unwrap()).unwrap();
    assert_eq!(pin("https://b:1, https://a:1"), Ok(one.clone()));
    assert_eq!(pin(&format!("https://{two}@a:1")), Ok(two.clone()));
    assert_eq!(pin(&format!("https://{one}@a:1,https://{two}@b:1")), Err(Code::Invalid));
}
