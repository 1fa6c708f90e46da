fn main() -> std::io::Result<()> {
    shape_kernels::run_command(2)
}
