//! Files that plainly hold secrets. History keeps what it gets for good, and every key reads all of it.
//!
//! Only sure signs count: a name that custom reserves for credentials, or a private key itself.

use std::io::Read;

use memchr::memmem;
use ogv_core::RepoPath;

use super::own_keys::has_pair;

/// No key, or file of credentials, is longer.
pub const MOST_BYTES: u64 = 16 << 10;

const NAMES: [&str; 7] =
    [".env", ".netrc", "_netrc", ".pgpass", ".git-credentials", ".vault-token", ".s3cfg"];
const PATHS: [&str; 4] = [".aws/credentials", ".kube/config", ".cargo/credentials.toml", ".gem/credentials"];
/// Such a file is often shared, until a line has one of these, whatever its case, spaces and quotes.
const SETTINGS: [(&str, &[&str]); 3] = [
    (".npmrc", &["_authtoken=", "_password=", "_auth="]),
    (".pypirc", &["password"]),
    ("config.json", &["auths:"]),
];
/// `.env.example` and its like are there to be shared.
const EXAMPLES: [&str; 7] = ["example", "sample", "template", "tmpl", "dist", "defaults", "schema"];
/// What people and editors add to the name of a file that they put aside.
const BACKUPS: [&str; 10] =
    ["~", ".bak", ".backup", ".old", ".orig", ".off", ".disabled", ".save", ".saved", ".yours"];

/// The path of the file that `path` is a backup of, to go by its name.
pub fn backed_up(path: &RepoPath) -> Option<RepoPath> {
    let name = name_of(path);
    let ending = BACKUPS.iter().find(|it| name.len() > it.len() && name.ends_with(it.as_bytes()))?;
    Some(RepoPath(path.0.slice(..path.0.len() - ending.len())))
}

/// `open` is called only if the name does not tell.
pub fn is_plain<R: Read>(path: &RepoPath, size: u64, open: impl FnOnce() -> Option<R>) -> bool {
    let path = &backed_up(path).unwrap_or_else(|| path.clone());
    let name = String::from_utf8_lossy(name_of(path)).to_ascii_lowercase();
    let is_environment = name.starts_with(".env.") && !EXAMPLES.iter().any(|it| name.contains(it));
    if is_environment || NAMES.contains(&&*name) || PATHS.iter().any(|end| path.0.ends_with(end.as_bytes())) {
        return true;
    }
    let mut bytes = Vec::with_capacity(size.min(MOST_BYTES) as usize + 1);
    if size > MOST_BYTES
        || open().and_then(|file| file.take(MOST_BYTES).read_to_end(&mut bytes).ok()).is_none()
    {
        return false;
    }
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let marks = SETTINGS.iter().filter(|setting| setting.0 == name).flat_map(|setting| setting.1);
    // A value such as `${NPM_TOKEN}` is filled in elsewhere.
    let is_set = |mark: &&str| {
        let mut lines =
            text.split(['\n', '\r']).map(|line| line.replace([' ', '\t', '"', '\''], "").to_lowercase());
        lines.any(|line| {
            line.split_once(mark)
                .is_some_and(|(_, value)| !value.trim_start_matches(['=', ':']).starts_with("${"))
        })
    };
    marks.into_iter().any(is_set) || is_private_key(&text) || has_pair(&bytes)
}

/// Whether a file has any word that goes with a secret. Much source code has too, so this counts only together with an
/// ignore rule.
pub(super) fn is_possible(path: &RepoPath, bytes: &[u8]) -> bool {
    const WORDS: [&str; 16] = [
        "pass",
        "pwd",
        "secret",
        "token",
        "key",
        "credential",
        "auth",
        "private",
        "cookie",
        "://",
        "env",
        "local",
        ".pem",
        ".p12",
        ".pfx",
        ".jks",
    ];
    let start = &bytes[..bytes.len().min(MOST_BYTES as usize)];
    let text = [path.as_bytes(), b"\n", start].concat().to_ascii_lowercase();
    WORDS.iter().any(|word| memmem::find(&text, word.as_bytes()).is_some())
        || is_plain(path, bytes.len() as u64, || Some(bytes))
}

/// A key file, or a service account's. Source code and docs that merely quote a key are neither.
fn is_private_key(text: &str) -> bool {
    let is_header = |line: &str| line.starts_with("-----BEGIN ") && line.contains("PRIVATE KEY");
    let first = text.trim_start();
    let is_armoured = first.starts_with("-----BEGIN ") || first.starts_with("Bag Attributes");
    is_armoured && text.lines().any(is_header)
        || first.starts_with("PuTTY-User-Key-File-")
        || first.starts_with('{') && text.contains("\"private_key\"") && text.contains("-----BEGIN ")
        || text
            .lines()
            .find(|line| !line.starts_with('#'))
            .is_some_and(|it| it.starts_with("AGE-SECRET-KEY-1"))
}

pub(super) fn name_of(path: &RepoPath) -> &[u8] {
    path.0.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_secret(path: &str, text: &str) -> bool {
        is_plain(&path.into(), text.len() as u64, || Some(text.as_bytes()))
    }

    #[test]
    fn keys_and_credentials_are_told_from_what_only_resembles_them() {
        let key = "-----BEGIN OPENSSH PRIVATE KEY-----\nb3BlbnNzaA==\n-----END OPENSSH PRIVATE KEY-----\n";
        let certificate = "-----BEGIN CERTIFICATE-----\nMIIB\n-----END CERTIFICATE-----\n";
        for (path, text) in [
            ("app/.env", ""),
            (".env.production", ""),
            ("home/.aws/credentials", ""),
            ("deploy", key),
            ("deploy", &format!("\u{feff}\r\n{}", key.replace('\n', "\r\n"))),
            ("both.pem", &format!("{certificate}{key}")),
            ("account.json", r#"{"private_key": "-----BEGIN PRIVATE KEY-----\nMIIE"}"#),
            (".npmrc", "//registry.example/:_authToken=abc\n"),
            (".npmrc", "//registry.example/:_authToken = abc\n"),
            (".npmrc", "\"//${HOST}/:_authToken\"\t=\"abc\"\n"),
            (".netrc.bak", ""),
        ] {
            assert!(is_secret(path, text), "{path}");
        }
        for (path, text) in [
            (".env.example", ""),
            ("environment.py", ""),
            ("ca.pem", certificate),
            ("README.md", &format!("A key looks like this:\n\n{key}")),
            (".npmrc", "save-exact=true\n//registry.example/:_authToken=${TOKEN}\n"),
        ] {
            assert!(!is_secret(path, text), "{path}");
        }
    }
}
