//! The variables that a test gets, and what of them must not be recorded with its output.

use std::env;
use std::ffi::OsString;

use ogv_client::secrets::OwnKey;
use ogv_core::{Result, fail};

/// Variables that name what a toolchain reads.
pub const TOOLCHAINS: &str = "RUSTUP_HOME JAVA_HOME GOROOT PYTHONPATH NODE_PATH LD_LIBRARY_PATH SSL_CERT_FILE SSL_CERT_DIR \
    REQUESTS_CA_BUNDLE NODE_EXTRA_CA_CERTS";
/// Variables that name where tools write. One that a test could not follow is unset, so its tool uses the test's home.
pub const CACHES: &str = "XDG_CACHE_HOME XDG_CONFIG_HOME XDG_DATA_HOME XDG_STATE_HOME XDG_RUNTIME_DIR TMP TEMP CARGO_HOME \
    CARGO_TARGET_DIR CARGO_BUILD_TARGET_DIR CARGO_BUILD_BUILD_DIR GOPATH GOCACHE GOMODCACHE GRADLE_USER_HOME PIP_CACHE_DIR \
    UV_CACHE_DIR npm_config_cache NPM_CONFIG_CACHE CCACHE_DIR SCCACHE_DIR";
/// Besides those two kinds, every test gets these.
const COMMON: &str = "PATH LANG LANGUAGE TZ TERM USER LOGNAME SHELL CI NO_COLOR HTTP_PROXY HTTPS_PROXY ALL_PROXY NO_PROXY \
    http_proxy https_proxy all_proxy no_proxy CC CXX CFLAGS CXXFLAGS CPPFLAGS LDFLAGS PKG_CONFIG_PATH RUSTFLAGS \
    RUSTDOCFLAGS RUSTUP_TOOLCHAIN GOFLAGS VIRTUAL_ENV CONDA_PREFIX";
/// A shorter value is more likely a setting than a secret, and would be found all over the output.
const SHORTEST_SECRET: usize = 8;
const BLANK: &str = "***";

pub struct Variables {
    pub passed: Vec<(OsString, OsString)>,
    /// Longest first.
    secrets: Vec<String>,
}

/// What stands between the user's name and the host, if the value is a URL. A long name alone is a token.
fn password(value: &str) -> Option<&str> {
    let (user, _) = value.split_once("://").map_or(value, |it| it.1).rsplit_once('@')?;
    let token = Some(user.trim_end_matches(':')).filter(|it| it.len() >= SHORTEST_SECRET);
    user.split_once(':').map(|it| it.1).filter(|it| !it.is_empty()).or(token)
}

/// A program may print it as it sends it.
fn spellings(password: &str) -> [String; 2] {
    [password.into(), percent_encoding::percent_decode_str(password).decode_utf8_lossy().into()]
}

impl Variables {
    /// Those that are `named`, and the common ones that have no password. An unconfined test gets `all`. None has the
    /// signer's secret.
    pub fn new(named: &[String], all: bool, signer: OwnKey) -> Result<Self> {
        if let Some(name) =
            named.iter().find(|it| it.is_empty() || it.contains('=') || it.starts_with("OGV_"))
        {
            let name = name.split('=').next().unwrap_or_default();
            fail!(Malformed, "`--allow-env` cannot pass on {name:?} so"; "give only a variable's name, and none that starts with OGV_");
        }
        let (mut passed, mut secrets) = (Vec::new(), Vec::new());
        for (name, value) in env::vars_os() {
            let (word, text) = (name.to_string_lossy(), value.to_string_lossy());
            let is_listed = |list: &&str| list.split(' ').any(|it| it == word);
            let is_common = [COMMON, TOOLCHAINS, CACHES].iter().any(is_listed) || word.starts_with("LC_");
            let is_url = text.contains("://") || word.to_lowercase().ends_with("_proxy");
            let (is_named, password) =
                (named.iter().any(|it| *it == word), password(&text).filter(|_| is_url));
            let joined = String::from_iter(text.split_whitespace());
            if (all || is_named || is_common && password.is_none())
                && !word.starts_with("OGV_")
                && !signer.is_in(text.as_bytes())
                && !signer.is_in(joined.as_bytes())
            {
                secrets.extend(password.into_iter().flat_map(spellings));
                let lines = text.lines().map(str::trim).filter(|it| is_named && it.len() >= SHORTEST_SECRET);
                secrets.extend(lines.map(String::from));
                passed.push((name, value));
            }
        }
        secrets.sort_by_key(|it| std::cmp::Reverse(it.len()));
        Ok(Self { passed, secrets })
    }

    /// So many more bytes of output must be kept, or a secret could be cut in two before it is found.
    pub fn longest_secret(&self) -> usize {
        self.secrets.first().map_or(0, String::len)
    }

    /// The output from the byte `start` on, with no part of a secret.
    pub fn blanked(&self, output: &[u8], start: usize) -> String {
        let mut is_secret = vec![false; output.len()];
        for secret in self.secrets.iter().map(String::as_bytes) {
            let found = output.windows(secret.len()).enumerate().filter(|(_, it)| *it == secret);
            found.for_each(|(at, _)| is_secret[at..at + secret.len()].fill(true));
        }
        let bytes = Vec::from_iter(output.iter().copied().zip(is_secret).skip(start));
        let runs = bytes.chunk_by(|one, next| one.1 == next.1);
        let shown = runs
            .flat_map(|run| if run[0].1 { BLANK.into() } else { Vec::from_iter(run.iter().map(|it| it.0)) });
        String::from_utf8_lossy(&Vec::from_iter(shown)).into()
    }
}

#[test]
fn a_secret_is_blanked_also_where_the_record_starts_within_it() {
    let secret = password("http://ci:P@ss/word@proxy:3128").unwrap();
    let variables = Variables { passed: Vec::new(), secrets: vec![secret.into()] };
    assert_eq!(variables.blanked(b"P@ss/word, or P@ss/word.", 4), "***, or ***.");
    assert_eq!(password("https://user@host:80"), None);
    assert_eq!(password("https://a-long-token:@host:80"), Some("a-long-token"));
}

#[test]
fn a_password_is_blanked_without_its_escapes_too() {
    let secrets = spellings(password("http://ci:P%40ss%2Fword@proxy:3128").unwrap()).into();
    assert_eq!(Variables { passed: Vec::new(), secrets }.blanked(b"P@ss/word P%40ss%2Fword", 0), "*** ***");
}
