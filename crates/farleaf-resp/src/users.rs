//! The users of a server, and what each may do.

use std::collections::BTreeMap;
use std::str::FromStr;

use farleaf_fabric::Token;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

/// The user of `AUTH password`, and of every connection to a server without users.
pub(crate) const DEFAULT_USER: &str = "default";

/// What a user may do. Each role includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Role {
    ReadOnly,
    ReadWrite,
    /// Also range deletes, and the commands that show the server and its other clients.
    Admin,
}

#[derive(Clone, Debug)]
struct User {
    role: Role,
    password: Token,
}

/// The users that may log in. Parse them from TOML with one table per user:
///
/// ```
/// let users: farleaf_resp::Users = "[billing]\nrole = 'read-only'\npassword = 'secret'".parse()?;
/// assert!(!format!("{users:?}").contains("secret"));
/// # Ok::<(), farleaf_resp::UsersError>(())
/// ```
#[derive(Clone, Debug, Default)]
pub struct Users(BTreeMap<String, User>);

/// Why a list of users is invalid. No message has a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum UsersError {
    #[error(
        "line {0} is invalid: each user is a table such as [NAME] with a quoted `password`, and a \
         quoted `role` of read-only, read-write or admin"
    )]
    Syntax(usize),
    #[error("there is no user")]
    Empty,
    #[error("the user name {0:?} is not printable ASCII without spaces")]
    InvalidName(String),
    #[error("the password of the user {0:?} is empty")]
    EmptyPassword(String),
    #[error("the user `default` is among the users and also has the password of the server")]
    TwoDefaultUsers,
}

impl FromStr for Users {
    type Err = UsersError;

    fn from_str(text: &str) -> Result<Self, UsersError> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Table {
            role: Role,
            password: String,
        }

        // The messages of the parser quote the input.
        let tables: BTreeMap<String, Table> = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            UsersError::Syntax(text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1)
        })?;
        let mut users = Self::default();
        for (name, Table { role, password }) in tables {
            if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(UsersError::InvalidName(name));
            }
            let Some(password) = Token::new(password) else {
                return Err(UsersError::EmptyPassword(name));
            };
            users.0.insert(name, User { role, password });
        }
        if users.is_empty() { Err(UsersError::Empty) } else { Ok(users) }
    }
}

impl Users {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the user `default` as an admin.
    pub(crate) fn add_default_user(&mut self, password: Token) -> Result<(), UsersError> {
        let previous = self.0.insert(DEFAULT_USER.to_owned(), User { role: Role::Admin, password });
        previous.map_or(Ok(()), |_| Err(UsersError::TwoDefaultUsers))
    }

    /// Returns `name` if a user has it. Any other name may be a password in the wrong argument.
    pub(crate) fn find_name(&self, name: &[u8]) -> Option<&str> {
        Some(self.0.get_key_value(str::from_utf8(name).ok()?)?.0)
    }

    /// Returns the role of the user `name`, if `password` is right. White space around that is ignored.
    pub(crate) fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<Role> {
        if self.is_empty() {
            // As in Valkey, the user `default` takes any password if none is set.
            return (name == DEFAULT_USER.as_bytes()).then_some(Role::Admin);
        }
        let user = self.find_name(name).map(|name| &self.0[name]);
        // With digests, the time reveals neither the expected password nor whether the user exists.
        let expected = user.map_or(&[][..], |user| user.password.expose_secret());
        let [actual, expected] = [password.trim_ascii(), expected].map(Sha256::digest);
        let is_equal = bool::from(actual.as_slice().ct_eq(expected.as_slice()));
        user.filter(|_| is_equal).map(|user| user.role)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_may_have_a_byte_order_mark_other_line_ends_and_comments() {
        let text =
            "\u{feff}# Users\r\n[api]\r\npassword=\"a b\"  # new\r\n  role = 'read-write'\r\n";
        let users: Users = text.parse().unwrap();
        assert_eq!(users.authenticate(b"api", b"a b"), Some(Role::ReadWrite));
        assert_eq!(users.authenticate(b"api", b"a"), None);
        assert_eq!(users.authenticate(b"other", b""), None);
    }

    #[test]
    fn an_error_names_its_line_or_its_user() {
        for (text, expected) in [
            ("", UsersError::Empty),
            ("[a]\nrole = 'admin'\npassword = secret", UsersError::Syntax(3)),
            ("[a]\nrole = 'root'\npassword = 'secret'", UsersError::Syntax(2)),
            ("[a]\nrole = 'admin'\npassword = 'secret'\n[a]", UsersError::Syntax(4)),
            ("\n[a]\npassword = 'secret'", UsersError::Syntax(2)),
            ("[a]\nrole = 'admin'\npassword = ' '", UsersError::EmptyPassword("a".into())),
            ("['a b']\nrole = 'admin'\npassword = 'x'", UsersError::InvalidName("a b".into())),
        ] {
            assert_eq!(text.parse::<Users>().unwrap_err(), expected, "{text}");
        }
    }
}
