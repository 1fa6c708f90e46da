//! The builder of application thunks.

use crate::{Handle, abi};

/// How an application receives an argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Access {
    /// A thunk is evaluated first. The object is readable, and mounted at its path.
    Strict = 0,
    /// A thunk is evaluated first. The object is a reference, which causes no transfer.
    Shallow = 1,
    /// A thunk is passed unevaluated. An object is passed as a reference.
    Lazy = 2,
}

/// The run-time counterpart of a graph file's `procedure` line, with the same computation hash.
#[derive(Clone, Debug)]
#[must_use]
pub struct Application {
    procedure: Handle,
    args: Vec<String>,
    env: Vec<(String, String)>,
    bindings: Vec<(String, Handle, Access)>,
    salt: String,
    has_directory_result: bool,
}

impl Application {
    /// `procedure` is a WebAssembly module, or a thunk that yields one.
    pub fn new(procedure: Handle) -> Self {
        let (args, env, bindings, salt, has_directory_result) = Default::default();
        Self { procedure, args, env, bindings, salt, has_directory_result }
    }

    pub fn with_arg(mut self, argument: impl ToString) -> Self {
        self.args.push(argument.to_string());
        self
    }

    pub fn with_env(mut self, name: &str, value: &str) -> Self {
        self.env.push((name.into(), value.into()));
        self
    }

    /// Binds `handle` at the absolute path `path`.
    pub fn with_binding(mut self, path: impl Into<String>, handle: Handle, access: Access) -> Self {
        self.bindings.push((path.into(), handle, access));
        self
    }

    /// Binds `/in/KEY` with [`Access::Strict`], as `inputs` does in a graph file.
    pub fn with_input(self, key: &str, handle: Handle) -> Self {
        self.with_binding(["/in/", key].concat(), handle, Access::Strict)
    }

    /// Binds `/in/KEY` with [`Access::Shallow`], as `references` does in a graph file.
    pub fn with_reference(self, key: &str, handle: Handle) -> Self {
        self.with_binding(["/in/", key].concat(), handle, Access::Shallow)
    }

    /// Binds `/in/KEY` with [`Access::Lazy`], as `thunks` does in a graph file.
    pub fn with_thunk(self, key: &str, handle: Handle) -> Self {
        self.with_binding(["/in/", key].concat(), handle, Access::Lazy)
    }

    pub fn with_salt(mut self, salt: &str) -> Self {
        self.salt = salt.into();
        self
    }

    /// Makes the result the tree of `/out` instead of standard output.
    pub fn with_directory_result(mut self) -> Self {
        self.has_directory_result = true;
        self
    }

    /// Nothing runs until the thunk is awaited, returned, or demanded by a thunk that is.
    pub fn create_thunk(&self) -> Handle {
        let convert_string = |text: &String| abi::Slice::from(text.as_str());
        let args: Vec<_> = self.args.iter().map(convert_string).collect();
        let env: Vec<_> =
            self.env.iter().map(|(name, value)| [name, value].map(convert_string)).collect();
        let convert_binding = |&(ref path, handle, access)| abi::Binding {
            path: convert_string(path),
            handle,
            access,
        };
        let bindings: Vec<_> = self.bindings.iter().map(convert_binding).collect();
        abi::create_application(&abi::Application {
            procedure: self.procedure,
            args: args.as_slice().into(),
            env: env.as_slice().into(),
            bindings: bindings.as_slice().into(),
            salt: convert_string(&self.salt),
            result_mode: self.has_directory_result.into(),
        })
    }
}
