#include "base/clock.h"
#include "base/duration.h"
#include "cli/arguments.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/progress_bar.h"
#include "cli/terminal.h"
#include "client/exporting/shared_export.h"
#include "export/draft_folder.h"

namespace prefixsort {
namespace {

constexpr int kMaxParts = 1'000'000;

struct ExportArguments {
  std::string table;
  std::string dir;
  std::string format = "text";
  std::optional<uint64_t> parts;
  bool shared = false;
};

std::map<std::string, ExportFormat> formats() {
  return {{"text", ExportFormat::kText},
          {"gzip", ExportFormat::kGzip},
          {"zstd", ExportFormat::kZstd},
          {"zipnum", ExportFormat::kZipNum}};
}

void run_export(ClusterClient& client, const ExportArguments& arguments) {
  const int64_t start_ms = steady_ms();
  TableSet table(client, arguments.table, {});
  const pb::Totals& totals = table.summary().totals();
  ProgressBar bar;
  const auto progress = [&](uint64_t bytes) {
    bar.show("exporting", bytes, totals.bytes(), ProgressBar::Unit::kBytes);
  };
  ExportOptions options{arguments.dir, formats().at(arguments.format), arguments.parts, progress};
  const bool to_s3 = is_s3_url(arguments.dir);
  if (arguments.shared && !to_s3) options.dir = resolve_target(options.dir);
  const auto [parts, kept, is_earlier_try] =
      arguments.shared || to_s3 ? export_on_nodes(table, options) : export_table(table, options);
  bar.clear();
  if (is_earlier_try)
    return tell("exported {} to {}, as it was at an earlier try whose files had begun to appear",
                arguments.table, arguments.dir);
  std::string_view less = table.head().taken_down().empty() ? "" : ", less any that are taken down,";
  if (table.is_view()) less = ", less any that its tables share or that are taken down,";
  tell("exported {} to {}: {}{} in {}{}, {}", arguments.table, arguments.dir,
       format_count(totals.keys(), "key"), less, format_count(parts, "part"),
       kept > 0 ? fmt::format(" ({} from an earlier try)", kept) : "",
       format_duration(steady_ms() - start_ms));
}

void define_export(CLI::App& program) {
  auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *program.add_subcommand("export", "Write a table to a folder of numbered files");
  command.add_option("table", arguments->table, "The table")->required()->type_name("TABLE");
  command.add_option("dir", arguments->dir, "A new or empty folder, or s3://BUCKET/FOLDER")
      ->required()
      ->type_name("DIR");
  command.add_flag("--shared", arguments->shared, "All nodes see DIR, so they write it; s3:// implies this");
  command.add_option("--format", arguments->format, "text, gzip, zstd or zipnum")
      ->check(CLI::IsMember(formats()).description(""))
      ->type_name("FORMAT")
      ->capture_default_str();
  add_number(command, "--parts", arguments->parts, decimal(1, kMaxParts),
             "Cut into this many files of even size, not the table's parts");
  run_with_client(command, [arguments](ClusterClient& client) { run_export(client, *arguments); });
}

const Command export_command(define_export);

}  // namespace
}  // namespace prefixsort
