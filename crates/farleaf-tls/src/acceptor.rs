//! The TLS settings of a server.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{InconsistentKeys, ServerConfig, ServerConnection, SupportedCipherSuite};

use crate::codec::TlsCodec;

/// Creates the TLS sessions of a server.
#[derive(Clone)]
pub struct TlsAcceptor(pub(crate) Arc<ServerConfig>);

impl TlsAcceptor {
    /// Reads a certificate chain and its private key from PEM files. It accepts TLS 1.2 and 1.3.
    pub fn from_pem_files(certificate_path: &Path, key_path: &Path) -> io::Result<Self> {
        let chain = read_chain(certificate_path)
            .map_err(|error| describe_file_error("certificate", certificate_path, &error))?;
        let key = read_pem_file(key_path)
            .and_then(|text| PrivateKeyDer::from_pem_slice(text.as_bytes()))
            .map_err(|error| describe_file_error("unencrypted private key", key_path, &error))?;
        let config = create_config(chain, key).map_err(|error| {
            let (key_path, certificate_path) = (key_path.display(), certificate_path.display());
            io::Error::other(format!(
                "cannot use the key {key_path} with the certificate {certificate_path}: {error}"
            ))
        })?;
        Ok(Self(Arc::new(config)))
    }

    /// Starts the session of a new connection.
    pub fn accept(&self) -> TlsCodec {
        TlsCodec::new(ServerConnection::new(self.0.clone()).expect("the settings are valid"))
    }
}

impl std::fmt::Debug for TlsAcceptor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TlsAcceptor")
    }
}

/// Returns the text of a file, with each section at the start of a line. The PEM reader would skip a section behind a
/// byte order mark, or behind a joined file that has no final newline.
fn read_pem_file(path: &Path) -> Result<String, pem::Error> {
    let bytes = std::fs::read(path).map_err(pem::Error::Io)?;
    Ok(String::from_utf8_lossy(&bytes).replace("-----BEGIN ", "\n-----BEGIN "))
}

fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    let text = read_pem_file(path)?;
    let chain: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if 2 * chain.len() < text.matches("CERTIFICATE-----").count() {
        let cause = "a certificate does not start with the line -----BEGIN CERTIFICATE-----";
        return Err(pem::Error::Io(io::Error::other(cause)));
    }
    (!chain.is_empty()).then_some(chain).ok_or(pem::Error::NoItemsFound)
}

fn create_config(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, rustls::Error> {
    let mut provider = Arc::unwrap_or_clone(crate::link::create_provider());
    // TLS 1.2 cannot change its keys, so it prefers the ciphers without a limit on their records.
    provider.cipher_suites.sort_by_key(|suite| {
        matches!(suite, SupportedCipherSuite::Tls12(it) if it.common.confidentiality_limit < u64::MAX)
    });
    let identity = CertifiedKey::new(chain, provider.key_provider.load_private_key(key)?);
    match identity.keys_match() {
        // rustls parses only X.509 version 3. A certificate of any version contains the encoding of its public key.
        Err(rustls::Error::InvalidCertificate(_)) => {
            let public_key = identity.key.public_key().ok_or(InconsistentKeys::Unknown)?;
            let has_key = identity.cert[0].windows(public_key.len()).any(|it| *it == *public_key);
            has_key.then_some(()).ok_or(InconsistentKeys::KeyMismatch)?;
        }
        result => result?,
    }
    let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(identity)));
    config.ignore_client_order = true;
    Ok(config)
}

fn describe_file_error(content: &str, path: &Path, error: &pem::Error) -> io::Error {
    io::Error::other(format!("cannot read a PEM {content} from {}: {error}", path.display()))
}
