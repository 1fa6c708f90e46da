//! A seeded generator of terminating, trap-free programs whose values are often NaNs.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const TYPES: [&str; 3] = ["f32", "f64", "v128"];
const LOCALS_PER_TYPE: u32 = 3;
const INPUT_BYTES: u32 = 1024;
/// Statements nest at most this deep, and each level has its own loop counter.
const STATEMENT_DEPTH: u32 = 3;

pub struct Generator {
    random: Xoshiro256PlusPlus,
    pub has_tail_calls: bool,
    pub has_exceptions: bool,
    /// Vector shapes to draw from. A single shape lets pending values live longer.
    vector_shapes: &'static [&'static str],
    /// The percentage of leaves that are loads or constants. Few let pending values live longer.
    exact_percentage: u32,
    /// Each store has its own output address, so that none hides another.
    store_count: u32,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let shape_sets: [&[&str]; 3] = [&["f32x4"], &["f64x2"], &["f32x4", "f64x2"]];
        Self {
            has_tail_calls: random.random_ratio(1, 4),
            has_exceptions: random.random_ratio(1, 3),
            vector_shapes: shape_sets.choose(&mut random).unwrap(),
            exact_percentage: random.random_range(10..60),
            store_count: 0,
            random,
        }
    }

    pub fn generate_module(&mut self) -> Vec<u8> {
        let data: String = (0..INPUT_BYTES / 4)
            .flat_map(|_| self.generate_word().to_le_bytes())
            .map(|byte| format!("\\{byte:02x}"))
            .collect();
        let [mut items, mut parameters, mut arguments, mut final_stores]: [String; 4] =
            Default::default();
        let mut locals: String =
            (0..=STATEMENT_DEPTH).map(|depth| format!("(local $counter_{depth} i32)")).collect();
        let call = if self.has_tail_calls { "return_call" } else { "call" };
        for name in TYPES {
            let shape = self.choose_shape(name);
            items += &format!(
                "(global ${name} (mut {name}) ({name}.const {zero}))
                (func $first_{name} (param {name} {name}) (result {name}) local.get 0)
                (func $pair_{name} (param {name} {name}) (result {name} {name})
                    ({shape}.div (local.get 0) (local.get 1)) (local.get 1))
                (func $forward_{name} (param {name} {name}) (result {name})
                    ({call} $first_{name} ({shape}.mul (local.get 0) (local.get 1)) (local.get 1)))",
                zero = if name == "v128" { "i64x2 0 0" } else { "0" },
            );
            if self.has_exceptions {
                items += &format!(
                    "(tag $tag_{name} (param {name}))
                    (func $throw_{name} (param {name} i32)
                        (if (local.get 1) (then (throw $tag_{name} (local.get 0)))))"
                );
            }
            for index in 0..LOCALS_PER_TYPE {
                if index == 0 {
                    parameters += &format!("(param ${name}_0 {name})");
                    let address = self.random.random_range(0..INPUT_BYTES / 16) * 16;
                    arguments += &format!("({name}.load (i32.const {address}))");
                } else {
                    locals += &format!("(local ${name}_{index} {name})");
                }
                if self.random.random() {
                    let value = format!("(local.get ${name}_{index})");
                    final_stores += &self.generate_store(name, &value);
                }
            }
        }
        let body = self.generate_statements(STATEMENT_DEPTH);
        let text = format!(
            r#"(module (memory (export "memory") 2) (data (i32.const 0) "{data}") {items}
                (func $body {parameters} (local $tick i32) {locals} {body} {final_stores})
                (func (export "run") (call $body {arguments})))"#
        );
        wat::parse_str(text).unwrap()
    }

    fn generate_word(&mut self) -> u32 {
        let bits: u32 = self.random.random();
        match self.random.random_range(0..9) {
            0 | 1 => bits | 0x7ff0_0000,            // a NaN in both widths
            2 => (bits | 0x7f80_0001) & !0x40_0000, // a signaling NaN
            3 => 0x7fc0_0000,
            4 => 0x7f80_0000,
            5 => 0,
            6 => bits & 0x807f_ffff, // a subnormal
            _ => (bits as i32 as f32 / 1e8).to_bits(),
        }
    }

    fn choose(&mut self, options: &[&'static str]) -> &'static str {
        options.choose(&mut self.random).unwrap()
    }

    fn choose_shape(&mut self, name: &'static str) -> &'static str {
        if name == "v128" { self.choose(self.vector_shapes) } else { name }
    }

    fn choose_local(&mut self, name: &str) -> String {
        format!("${name}_{}", self.random.random_range(0..LOCALS_PER_TYPE))
    }

    fn generate_store(&mut self, name: &str, value: &str) -> String {
        self.store_count += 1;
        let offset = INPUT_BYTES + self.store_count * 64;
        let address = "(i32.shl (i32.and (local.get $tick) (i32.const 3)) (i32.const 4))";
        format!("({name}.store offset={offset} {address} {value})")
    }

    fn generate_condition(&mut self) -> String {
        if self.random.random() {
            return format!("(i32.and (local.get $tick) (i32.const {}))", self.choose(&["1", "2"]));
        }
        let name = self.choose(&TYPES);
        let (shape, comparison) = (self.choose_shape(name), self.choose(&["lt", "ne", "ge", "eq"]));
        let (left, right) = (self.generate_leaf(name), self.generate_leaf(name));
        let reduction = if name == "v128" { "v128.any_true" } else { "i32.eqz" };
        format!("({reduction} ({shape}.{comparison} {left} {right}))")
    }

    fn generate_leaf(&mut self, name: &'static str) -> String {
        if !self.random.random_ratio(self.exact_percentage, 100) {
            return format!("(local.get {})", self.choose_local(name));
        }
        let constant = self.choose(&["0", "-1", "inf", "nan", "-nan", "nan:0x1234"]);
        match (self.random.random_range(0..6), self.choose_shape(name)) {
            (0, "f32x4") => format!("(v128.const f32x4 0 {constant} 1 {constant})"),
            (0, "f64x2") => format!("(v128.const f64x2 {constant} 0x1.00000ffffffffp0)"),
            (0, _) => format!("({name}.const {constant})"),
            (1, _) => format!("(global.get ${name})"),
            _ => format!(
                "({name}.load offset={} (i32.shl (i32.and (local.get $tick) (i32.const 15))
                    (i32.const 4)))",
                self.random.random_range(0..INPUT_BYTES / 16 - 16) * 16
            ),
        }
    }

    fn generate_value(&mut self, name: &'static str, depth: u32) -> String {
        if depth == 0 || self.random.random_ratio(1, 5) {
            return self.generate_leaf(name);
        }
        let shape = self.choose_shape(name);
        let kind = self.random.random_range(0..22);
        if kind < 2 {
            return self.generate_conversion(name, depth - 1);
        }
        let left = self.generate_value(name, depth - 1);
        let unary_operation = match kind {
            2 | 3 => self.choose(&["sqrt", "ceil", "floor", "trunc", "nearest"]),
            4 | 5 => self.choose(&["neg", "abs"]),
            6 => return format!("(local.tee {} {left})", self.choose_local(name)),
            _ => "",
        };
        if !unary_operation.is_empty() {
            return format!("({shape}.{unary_operation} {left})");
        }
        let (right, condition) = (self.generate_value(name, depth - 1), self.generate_condition());
        let operation = self.choose(&["add", "sub", "mul", "div", "min", "max"]);
        match kind {
            7 | 8 if name == "v128" => {
                format!("({shape}.{} {left} {right})", self.choose(&["pmin", "pmax"]))
            }
            9 if name == "v128" => {
                format!("({} {left} {right})", self.choose(&["v128.xor", "i32x4.add", "f32x4.lt"]))
            }
            9 => format!("({name}.copysign {left} {right})"),
            10 | 11 => format!("(select {left} {right} {condition})"),
            12 => format!("(if (result {name}) {condition} (then {left}) (else {right}))"),
            13 => format!("(block (result {name}) (br_if 0 {left} {condition}) drop {right})"),
            14 => format!(
                "(block (result {name}) {left} {right}
                    ({} (param {name} {name}) (result {name}) {shape}.{operation}))",
                self.choose(&["block", "loop"])
            ),
            15 => format!("(call ${}_{name} {left} {right})", self.choose(&["first", "forward"])),
            16 => format!("({shape}.{operation} (call $pair_{name} {left} {right}))"),
            _ => format!("({shape}.{operation} {left} {right})"),
        }
    }

    fn generate_conversion(&mut self, name: &'static str, depth: u32) -> String {
        let (operation, operand_type) = match (name, self.random.random()) {
            ("f32", true) => ("f32.demote_f64", "f64"),
            ("f32", false) => ("f32x4.extract_lane 1", "v128"),
            ("f64", true) => ("f64.promote_f32", "f32"),
            ("f64", false) => ("f64x2.extract_lane 1", "v128"),
            (_, true) => {
                (self.choose(&["f64x2.promote_low_f32x4", "f32x4.demote_f64x2_zero"]), "v128")
            }
            (_, false) => {
                *[("f32x4.splat", "f32"), ("f64x2.splat", "f64")].choose(&mut self.random).unwrap()
            }
        };
        format!("({operation} {})", self.generate_value(operand_type, depth))
    }

    fn generate_statements(&mut self, depth: u32) -> String {
        (0..self.random.random_range(2..5)).map(|_| self.generate_statement(depth)).collect()
    }

    fn generate_statement(&mut self, depth: u32) -> String {
        let name = self.choose(&TYPES);
        let (local, value) = (self.choose_local(name), self.generate_value(name, 2));
        if depth == 0 || (depth < STATEMENT_DEPTH && self.random.random_ratio(3, 5)) {
            return match (self.random.random_range(0..10), name) {
                (0, _) => format!("(global.set ${name} {value})"),
                (1, "f32") => self.generate_store("i32", &format!("(i32.reinterpret_f32 {value})")),
                (1, "f64") => self.generate_store("i64", &format!("(i64.trunc_sat_f64_s {value})")),
                (1..=3, _) => self.generate_store(name, &value),
                _ => format!("(local.set {local} {value})"),
            };
        }
        let condition = self.generate_condition();
        let (first, second) =
            (self.generate_statements(depth - 1), self.generate_statements(depth - 1));
        match self.random.random_range(0..if self.has_exceptions { 12 } else { 8 }) {
            0 => format!("(if {condition} (then {first}) (else {second}))"),
            1 => format!("(if {condition} (then {first})) {second}"),
            2 => format!("(block {first} (br_if 0 {condition}) {second})"),
            3 => format!(
                "(block (block {first} (br_table 0 1 {condition}) (local.set {local} {value}))
                    {second})"
            ),
            4..=7 => {
                let counter = format!("$counter_{depth}");
                let early_exit = self.choose(&["drop", "br_if 1"]);
                format!(
                    "(local.set {counter} (i32.const 3))
                    (block (loop {first} {condition} {early_exit} {second}
                        (local.set $tick (i32.add (local.get $tick) (i32.const 1)))
                        (br_if 0 (local.tee {counter} (i32.sub (local.get {counter}) (i32.const 1))))))"
                )
            }
            8 | 9 => format!(
                "(block (try_table (catch_all 0)
                    {first} (call $throw_{name} {value} {condition}) {second}))"
            ),
            _ => format!(
                "(local.set {local} (block (result {name}) (try_table (catch $tag_{name} 0)
                    {first} (if {condition} (then (throw $tag_{name} {value}))) {second})
                    (local.get {local})))"
            ),
        }
    }
}
