//! The node's keys for one archive. They come from one file, and no error repeats any of its text.

use std::fmt;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

/// The file is read again after so long, so keys can be renewed without a restart.
const KEPT_FOR: Duration = Duration::from_secs(1);
const NAMES: [&str; 3] = ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"];

pub(super) struct KeyFile {
    path: PathBuf,
    last: Mutex<Option<(Instant, Arc<AwsCredential>)>>,
}

impl fmt::Debug for KeyFile {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(out)
    }
}

impl KeyFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, last: Mutex::default() }
    }
}

#[async_trait]
impl CredentialProvider for KeyFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut last = self.last.lock().await;
        if let Some((_, keys)) = last.as_ref().filter(|(at, _)| at.elapsed() < KEPT_FOR) {
            return Ok(keys.clone());
        }
        let path = self.path.clone();
        let keys = spawn_blocking(move || read(&path)).await?.map_err(|why| {
            let source = format!("its credentials file {:?} {why}", self.path).into();
            object_store::Error::Generic { store: "S3", source }
        })?;
        Ok(last.insert((Instant::now(), keys.into())).1.clone())
    }
}

fn read(path: &Path) -> Result<AwsCredential, String> {
    let unreadable = |error| format!("cannot be read: {error}");
    if fs::metadata(path).map_err(unreadable)?.permissions().mode() & 0o007 != 0 {
        return Err("is open to all users; run `chmod o=` on it".into());
    }
    parse(&fs::read_to_string(path).map_err(unreadable)?)
}

/// One profile of an AWS credentials file, with or without its heading.
fn parse(text: &str) -> Result<AwsCredential, String> {
    let mut values = [const { None::<String> }; NAMES.len()];
    for (name, value) in
        text.trim_start_matches('\u{feff}').lines().filter_map(|it| it.split_once('='))
    {
        let Some(place) = NAMES.iter().position(|it| it.eq_ignore_ascii_case(name.trim())) else {
            continue;
        };
        let value = value.trim().trim_matches(['"', '\'']);
        // It becomes part of a header.
        if value.is_empty() || !value.bytes().all(|it| it.is_ascii_graphic()) {
            return Err(format!("has no plain value for `{}`", NAMES[place]));
        } else if values[place].replace(value.into()).is_some() {
            return Err(format!("has `{}` twice; keep one profile in it", NAMES[place]));
        }
    }
    match values {
        [Some(key_id), Some(secret_key), token] => Ok(AwsCredential { key_id, secret_key, token }),
        _ => Err(format!("needs the lines `{} = …` and `{} = …`", NAMES[0], NAMES[1])),
    }
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn reads_one_profile() {
        let text = "\u{feff}[cold]\r\n# aws_access_key_id = old\r\nAWS_ACCESS_KEY_ID=id\r\n\
                    aws_secret_access_key = \"se=cret\"\r\nregion = x\r\n";
        let keys = parse(text).expect("keys");
        assert_eq!((&*keys.key_id, &*keys.secret_key, keys.token), ("id", "se=cret", None));
    }

    #[test]
    fn errors_repeat_nothing_of_the_file() {
        let both = "aws_access_key_id = hush\naws_secret_access_key = hush\n";
        for text in
            ["hush", "aws_access_key_id = hush", "aws_session_token = hu sh", &both.repeat(2)]
        {
            assert!(!parse(text).expect_err(text).contains("hu"));
        }
    }
}
