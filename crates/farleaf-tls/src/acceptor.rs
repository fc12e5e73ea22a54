//! The TLS settings of a server.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection};

use crate::codec::TlsCodec;

/// Creates the TLS sessions of a server.
#[derive(Clone)]
pub struct TlsAcceptor(pub(crate) Arc<ServerConfig>);

impl TlsAcceptor {
    /// Reads a certificate chain and its private key from PEM files. It accepts TLS 1.2 and 1.3.
    pub fn from_pem_files(certificate_path: &Path, key_path: &Path) -> io::Result<Self> {
        let chain = CertificateDer::pem_file_iter(certificate_path)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .and_then(|chain| (!chain.is_empty()).then_some(chain).ok_or(pem::Error::NoItemsFound))
            .map_err(|error| describe_file_error("certificate", certificate_path, &error))?;
        let key = PrivateKeyDer::from_pem_file(key_path)
            .map_err(|error| describe_file_error("unencrypted private key", key_path, &error))?;
        let config = ServerConfig::builder_with_provider(crate::link::create_provider())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| {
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

fn describe_file_error(content: &str, path: &Path, error: &pem::Error) -> io::Error {
    io::Error::other(format!("cannot read a PEM {content} from {}: {error}", path.display()))
}
