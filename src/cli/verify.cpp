#include "client/verify.h"

#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/progress_bar.h"
#include "cli/terminal.h"

namespace prefixsort {
namespace {

void verify(ClusterClient& client, const std::string& name) {
  ProgressBar bar;
  const Verdict verdict = verify_table(client, name, [&](uint64_t done, uint64_t total) {
    bar.show("verifying", done, total, ProgressBar::Unit::kBytes);
  });
  bar.clear();
  for (const std::string& warning : verdict.warnings) tell("warning: {}", warning);
  for (const std::string& unread : verdict.unread) write_message(unread);
  for (const std::string& damage : verdict.damage) write_message(damage);
  if (!verdict.damage.empty()) {
    fail(Fault::kCorrupt,
         "table {} fails verification. Damaged files are rebuilt from other copies where there are any: "
         "verify again in a while, and if it still fails, sort the input again",
         name);
  }
  if (!verdict.unread.empty()) {
    fail(Fault::kUnreachable, "table {} could not be verified, since some of it cannot be read now", name);
  }
  const pb::TableSummary& table = verdict.table;
  tell("{} is intact{}: {} in {}, in order, digest {:016x}", name,
       verdict.warnings.empty() ? "" : ", but not all of its copies are there",
       format_count(table.totals().keys(), "key"), format_count(table.parts(), "part"),
       table.totals().digest());
  tell("  checked {} of whole parts and {} of the spread copy, in {}",
       format_count(verdict.good_copies, "file"), format_count(verdict.good_spread_files),
       format_count(1 + verdict.other_versions, "version"));
}

void define_verify(CLI::App& program) {
  auto table = std::make_shared<std::string>();
  CLI::App& command =
      *program.add_subcommand("verify", "Check every copy: checksums, order, count and digest");
  command.add_option("table", *table, "The table")->required()->type_name("TABLE");
  run_with_client(command, [table](ClusterClient& client) { verify(client, *table); });
}

const Command verify_command(define_verify);

}  // namespace
}  // namespace prefixsort
