#include "backup/commands.h"
#include "base/clock.h"
#include "base/duration.h"
#include "base/size.h"
#include "cli/arguments.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/progress_bar.h"
#include "cli/terminal.h"
#include "client/job_spec.h"

namespace prefixsort {
namespace {

void make_backup(ClusterClient& client, BackupOptions options) {
  const int64_t start_ms = steady_ms();
  ProgressBar bar;
  options.place = absolute_place(options.place);
  options.progress = [&](uint64_t done, uint64_t all) {
    bar.show("backing up", done, all, ProgressBar::Unit::kBytes);
  };
  const BackedUp made = back_up(client, options);
  const pb::Backup& backup = made.backup;
  bar.clear();
  for (const std::string& warning : made.warnings()) tell("warning: {}", printable(warning));
  if (made.unread_bytes > 0)
    tell("--quick has not read {} of old files that this backup needs", format_size(made.unread_bytes));
  tell("backed up version {} of {} to {} as backup {}: {} in {}, of which {} are new, {}", backup.version(),
       VersionName::parse(options.table).table, options.place, backup.number(),
       format_count(backup.totals().keys(), "key"), format_size(backup.stored_bytes()),
       format_size(backup.added_bytes()), format_duration(steady_ms() - start_ms));
}

std::string format_backups(const pb::BackupIndex& index) {
  std::vector<std::vector<std::string>> rows = {
      {"BACKUP", "TABLE", "VERSION", "MADE", "KEYS", "STORED", "ADDED"}};
  for (const pb::Backup& backup : index.backups()) {
    rows.push_back({std::to_string(backup.number()), printable(index.table()),
                    std::to_string(backup.version()), format_time(backup.unix_ms()),
                    format_count(backup.totals().keys()), format_size(backup.stored_bytes()),
                    format_size(backup.added_bytes())});
  }
  return format_columns("><><>>>", rows);
}

void define_backup(CLI::App& program) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App& command = *program.add_subcommand("backup", "Back up a table, writing only what has changed");
  CLI::App& list = *command.add_subcommand("list", "List the backups at a place");
  command.add_option("table", options->table, "The table")->type_name("TABLE");
  for (CLI::App* one : {&command, &list}) {
    one->add_option("dest", options->place, "A folder that the nodes share, or s3://BUCKET/FOLDER")
        ->required(one == &list)
        ->type_name("DEST");
  }
  add_number(command, "--keep", options->keep, decimal(1),
             "Then drop all but so many backups; by default none is dropped");
  command.add_flag("--from-scratch", options->from_scratch, "Use no keys of earlier backups");
  command.add_flag("--verify", options->verify, "Also compare all their keys with the table's");
  command.add_flag("--quick", options->quick, "Read only a thirtieth of their files, and trust the rest")
      ->excludes("--verify");
  CLI::Option* json = list.add_flag("--json")->description("Print JSON");
  list.callback([=, &command, load_cluster = add_cluster_option(list)] {
    if (command.count("table") + command.count("--keep") + command.count("--from-scratch") > 0)
      fail(Fault::kUsage, "for a table or folder named list, write `prefixsort backup -- TABLE DEST`");
    ClusterClient client(load_cluster());
    const BackupList found = list_backups(client, absolute_place(options->place));
    if (!found.warning.empty()) tell("warning: {}", printable(found.warning));
    if (found.index.backups().empty()) tell("{} has no backup", printable(options->place));
    write_to_output(*json ? to_text(backups_json(found)) : format_backups(found.index));
  });
  command.callback([=, &list, load_cluster = add_cluster_option(command)] {
    if (list.parsed()) return;
    if (options->place.empty())
      fail(Fault::kUsage, "write `prefixsort backup TABLE DEST` or `backup list DEST`");
    ClusterClient client(load_cluster());
    make_backup(client, *options);
  });
}

const Command backup_command(define_backup);

}  // namespace
}  // namespace prefixsort
