//! Bytes as Python strings. Those that are not UTF-8 become lone surrogates, and come back unchanged.

use bytes::Bytes;
use ogv_core::RepoPath;
use ogv_core::api::Target;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};

#[derive(Clone)]
pub struct Text(pub Bytes);

/// A path in the tree: text, or an `os.PathLike`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub RepoPath);

impl Place {
    /// A file or directory to look up. The default is the root.
    pub fn scope(place: Option<Self>) -> RepoPath {
        place.map(|place| RepoPath::as_typed(place.0.0)).unwrap_or_default()
    }

    pub fn scopes(places: Vec<Self>) -> Vec<RepoPath> {
        places.into_iter().map(|place| Self::scope(Some(place))).collect()
    }

    pub fn target(self) -> Target {
        Target::Path(Self::scope(Some(self)))
    }
}

impl<'py> FromPyObject<'_, 'py> for Place {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let is_text = value.is_instance_of::<PyString>() || value.is_instance_of::<PyBytes>();
        let text: Text = match is_text {
            true => value.extract()?,
            false => value.py().import("os")?.call_method1("fspath", (value,))?.extract()?,
        };
        Ok(Self(RepoPath(text.0)))
    }
}

impl<'py> FromPyObject<'_, 'py> for Text {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        if let Ok(bytes) = value.cast::<PyBytes>() {
            return Ok(Self(Bytes::copy_from_slice(bytes.as_bytes())));
        }
        let Ok(text) = value.cast::<PyString>() else {
            return Err(PyTypeError::new_err(format!(
                "expected str or bytes, not {}",
                value.get_type().name()?
            )));
        };
        match text.to_str() {
            Ok(text) => Ok(Self(Bytes::copy_from_slice(text.as_bytes()))),
            Err(_) => text.call_method1("encode", ("utf-8", "surrogateescape"))?.extract(),
        }
    }
}

pub fn string<'py>(py: Python<'py>, bytes: &[u8]) -> PyResult<Bound<'py, PyString>> {
    PyString::from_bytes(py, bytes).or_else(|_| {
        PyString::from_encoded_object(&PyBytes::new(py, bytes), Some(c"utf-8"), Some(c"surrogateescape"))
    })
}

impl<'py> IntoPyObject<'py> for Text {
    type Target = PyString;
    type Output = Bound<'py, PyString>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        string(py, &self.0)
    }
}

impl From<&RepoPath> for Text {
    fn from(path: &RepoPath) -> Self {
        Self(path.0.clone())
    }
}
