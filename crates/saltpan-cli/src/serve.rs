//! `saltpan serve`.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use saltpan_files::{ZarrFormat, ZarrOptions};
use saltpan_proto::{Size, check_name};
use saltpan_serve::{Listener, Options, Server, Tls, Token};

use crate::target::Target;
use crate::words::seconds;

const CHUNK_SIZES: std::ops::RangeInclusive<Size> = Size(1 << 10)..=Size(64 << 20);

#[derive(clap::Args, Debug)]
pub struct ServeArgs {
    /// A group, with all that is under it, or one array
    name: String,
    /// Where to listen. Port 0 picks one. Anything but loopback needs TLS
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    listen: String,
    /// The server's certificate and its chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Take the token from a file, so that it outlasts this process [default: a new one]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// How long a version that has been overwritten outlasts its last request
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = seconds)]
    keep: u32,
    /// The size of the largest chunk
    #[arg(long, value_name = "SIZE", default_value = "2MiB")]
    chunk_size: Size,
    /// Serve only this format [default: both]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(2..=3))]
    zarr_format: Option<u8>,
}

pub fn run(target: &Target, args: ServeArgs) -> Result<()> {
    let name = args.name.trim_matches('/').to_owned();
    check_name(&name)?;
    ensure!(
        CHUNK_SIZES.contains(&args.chunk_size),
        "--chunk-size must be from {} to {}",
        CHUNK_SIZES.start(),
        CHUNK_SIZES.end()
    );
    let formats = match args.zarr_format {
        Some(2) => vec![ZarrFormat::Two],
        Some(_) => vec![ZarrFormat::Three],
        None => vec![ZarrFormat::Two, ZarrFormat::Three],
    };
    let options = Options {
        name: name.clone(),
        zarr: ZarrOptions { formats, chunk_bytes: args.chunk_size.0 },
        token: args.token_file.map_or_else(|| Ok(Token::random()), |it| Token::load(&it))?,
        keep: Duration::from_secs(args.keep.into()),
    };
    let tls =
        args.tls_cert.zip(args.tls_key).map(|(certificate, key)| Tls::load(&certificate, &key));
    let listener = Listener::bind(&args.listen, tls.transpose()?)?;
    let server = Server::new(target.connect_as_program()?, listener, options)?;
    // The only place where the token is written.
    writeln!(std::io::stdout(), "Serving {name} as Zarr at {}", server.url())?;
    server.run()
}
