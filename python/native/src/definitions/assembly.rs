//! Passes the lines to the Rust client without writing their text.

use super::text::push_integer;
use super::{Definitions, LINE_HOLE, LineIndex};
use hashfold_client::graph_file::{GraphFile, GraphFileError, LineTable};

/// The name of each line.
pub struct Names {
    text: String,
    offsets: Vec<usize>,
}

impl Names {
    pub fn get(&self, line: usize) -> &str {
        &self.text[self.offsets[line]..self.offsets[line + 1]]
    }
}

struct NamedLines<'d, 'n> {
    definitions: &'d Definitions,
    names: &'n Names,
}

impl<'n> LineTable<'n> for NamedLines<'_, 'n> {
    fn count_lines(&self) -> usize {
        self.definitions.lines.len()
    }

    fn get_name(&self, line: usize) -> &'n str {
        self.names.get(line)
    }

    fn is_step(&self, line: usize) -> bool {
        let template = self.definitions.strings.get(self.definitions.lines[line].template);
        template.starts_with(r#""procedure":"#) || template.starts_with(r#""select":"#)
    }

    fn describe_line(&self, line: usize, key: &mut Vec<u64>, targets: &mut Vec<LineIndex>) {
        let line = &self.definitions.lines[line];
        key.extend([u64::from(line.template), line.is_output.into()]);
        for (_, hole, value) in self.definitions.iterate_holes(line) {
            match hole {
                LINE_HOLE => targets.push(value as LineIndex),
                _ => key.push(value),
            }
        }
    }

    fn write_template(&self, line: usize, text: &mut String) {
        let (name, mut target_count) = (self.names.get(line), 0);
        self.definitions.push_object(text, name, &self.definitions.lines[line], |text, _| {
            text.push('"');
            push_integer(text, target_count);
            text.push('"');
            target_count += 1;
        });
    }
}

impl Definitions {
    pub fn list_names(&self) -> Names {
        let mut names = Names { text: String::new(), offsets: vec![0] };
        for line in &self.lines {
            self.push_name(&mut names.text, self.decode_name(line).0);
            names.offsets.push(names.text.len());
        }
        names
    }

    /// `names` are from [`Self::list_names`].
    pub fn assemble_file<'n>(&self, names: &'n Names) -> Result<GraphFile<'n>, GraphFileError> {
        GraphFile::assemble(&NamedLines { definitions: self, names })
    }
}
