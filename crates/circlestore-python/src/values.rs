//! SQL values as Python's own.

use circlestore::{ResultSet, Value};
use circlestore_bindings::{Failure, Rows};
use pyo3::{
    IntoPyObjectExt,
    prelude::*,
    types::{
        PyByteArray, PyBytes, PyDict, PyFloat, PyInt, PyList, PyMemoryView, PyString, PyTuple,
    },
};

use crate::failure::exception;

pub(crate) fn read_parameters(given: &Bound<'_, PyAny>) -> PyResult<Vec<Value>> {
    if let Ok(tuple) = given.cast::<PyTuple>() {
        return tuple.iter().map(|it| read_value(&it)).collect();
    }
    if let Ok(list) = given.cast::<PyList>() {
        return list.iter().map(|it| read_value(&it)).collect();
    }
    let is_no_sequence = given.is_instance_of::<PyString>()
        || given.is_instance_of::<PyBytes>()
        || given.is_instance_of::<PyDict>();
    match given.try_iter() {
        Ok(values) if !is_no_sequence => values.map(|it| read_value(&it?)).collect(),
        _ => {
            let failure = Failure::bad_argument("parameters are a list or a tuple");
            Err(exception(given.py(), failure))
        }
    }
}

fn read_value(given: &Bound<'_, PyAny>) -> PyResult<Value> {
    let value = if given.is_none() {
        Some(Value::Null)
    } else if given.is_instance_of::<PyInt>() {
        given.extract().ok().map(Value::Integer)
    } else if let Ok(text) = given.cast::<PyString>() {
        text.to_str().ok().map(|text| Value::Text(text.into()))
    } else if let Ok(real) = given.cast::<PyFloat>() {
        // SQLite would store NaN as NULL.
        (!real.value().is_nan()).then(|| Value::Real(real.value()))
    } else if let Ok(bytes) = given.cast::<PyBytes>() {
        Some(Value::Blob(bytes.as_bytes().into()))
    } else if given.is_instance_of::<PyByteArray>() || given.is_instance_of::<PyMemoryView>() {
        Some(Value::Blob(PyByteArray::from(given)?.to_vec()))
    } else {
        None
    };
    value.ok_or_else(|| {
        let failure = Failure::bad_argument(format_args!("SQL has no value for {given:?}"));
        exception(given.py(), failure)
    })
}

/// A row's key, for the calls that go through UniFFI. `class` is its enum of values.
#[pyfunction]
pub(crate) fn for_uniffi<'py>(
    key: &Bound<'py, PyAny>,
    class: &Bound<'py, PyAny>,
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let make = |value: &Value| {
        let variant = match value {
            Value::Null => return class.call_method0("NULL"),
            Value::Integer(_) => "INTEGER",
            Value::Real(_) => "REAL",
            Value::Text(_) => "TEXT",
            Value::Blob(_) => "BLOB",
        };
        class.call_method1(variant, (to_python(key.py(), value),))
    };
    read_parameters(key)?.iter().map(make).collect()
}

fn to_python<'py>(python: Python<'py>, value: &Value) -> Bound<'py, PyAny> {
    match value {
        Value::Null => python.None().into_bound(python),
        Value::Integer(integer) => PyInt::new(python, *integer).into_any(),
        Value::Real(real) => PyFloat::new(python, *real).into_any(),
        Value::Text(text) => PyString::new(python, text).into_any(),
        Value::Blob(bytes) => PyBytes::new(python, bytes).into_any(),
    }
}

/// The shape in which a caller wants what some statements did.
#[derive(Clone, Copy)]
pub(crate) enum Form {
    /// A list of dicts.
    Rows,
    /// The columns, and a list of lists.
    Arrays,
    /// The fields of `circlestore.Result`.
    Whole,
    /// For a cursor: the columns, a list of tuples, the changes and the last rowid.
    Tuples,
}

impl<'py> FromPyObject<'_, 'py> for Form {
    type Error = PyErr;

    /// By the numbers that `circlestore/values.py` names.
    fn extract(number: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let forms = [Self::Rows, Self::Arrays, Self::Whole, Self::Tuples];
        let form = forms.get(number.extract::<usize>()?).copied();
        form.ok_or_else(|| exception(number.py(), Failure::bad_argument("no such form of rows")))
    }
}

impl Form {
    /// The same for what the device's thread has returned.
    pub(crate) fn shape_rows(self, python: Python<'_>, done: Rows) -> PyResult<Bound<'_, PyAny>> {
        let result = ResultSet {
            columns: done.columns,
            rows: done.rows,
            changes: done.changes,
            last_insert_rowid: done.last_insert_rowid,
        };
        self.shape(python, &result, done.write)
    }

    pub(crate) fn shape<'py>(
        self,
        python: Python<'py>,
        done: &ResultSet,
        write: Option<String>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let values =
            |row: &Vec<Value>| -> Vec<_> { row.iter().map(|it| to_python(python, it)).collect() };
        let arrays = || done.rows.iter().map(values).collect::<Vec<_>>();
        match self {
            Self::Rows => dicts(python, done)?.into_bound_py_any(python),
            Self::Arrays => (&done.columns, arrays()).into_bound_py_any(python),
            Self::Whole => {
                let rows = dicts(python, done)?;
                (
                    rows,
                    done.changes,
                    write,
                    &done.columns,
                    arrays(),
                    done.last_insert_rowid,
                )
                    .into_bound_py_any(python)
            }
            Self::Tuples => {
                let tuples = done
                    .rows
                    .iter()
                    .map(|row| PyTuple::new(python, values(row)));
                let tuples = tuples.collect::<PyResult<Vec<_>>>()?;
                (&done.columns, tuples, done.changes, done.last_insert_rowid)
                    .into_bound_py_any(python)
            }
        }
    }
}

fn dicts<'py>(python: Python<'py>, done: &ResultSet) -> PyResult<Vec<Bound<'py, PyDict>>> {
    let names = done.distinct_names();
    let keys: Vec<_> = names.iter().map(|it| PyString::new(python, it)).collect();
    let dict = |row: &Vec<Value>| {
        let dict = PyDict::new(python);
        for (key, value) in keys.iter().zip(row) {
            dict.set_item(key, to_python(python, value))?;
        }
        Ok(dict)
    };
    done.rows.iter().map(dict).collect()
}
