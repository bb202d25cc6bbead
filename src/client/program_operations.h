// The life cycle of programs. The contracts are those of the functions of the same name in <neap/client.h>.
#pragma once

#include "client/request_channel.h"

namespace neap {

ProgramInfo make_program_info(const catalog::ProgramStatus& status);

/// Returns the contents of a module file. Throws kInvalid if it cannot be read or is not an acceptable module.
Buffer read_module_file(const std::filesystem::path& path);

/// Submits `module_code` under the random id `program`. `submission.module_path` only supplies the default name.
void submit_program(RequestChannel& channel, const ProgramUid& program, const Buffer& module_code,
                    const Submission& submission, const std::function<WorkDeclaration()>& declare_work = nullptr);
ProgramInfo get_program(RequestChannel& channel, const ProgramUid& program);
ProgramInfo wait_for_program(RequestChannel& channel, const ProgramUid& program,
                             const Client::ProgressHandler& on_progress, std::optional<Duration> timeout);
void read_output(RequestChannel& channel, const ProgramUid& program, const Client::OutputHandler& on_output);
void read_early_output(RequestChannel& channel, const ProgramUid& program, std::string& cursor,
                       const Client::OutputHandler& on_output, const std::function<void()>& on_restart);
std::vector<ProgramOutput> get_output(RequestChannel& channel, const ProgramUid& program);
ProgramInfo cancel_program(RequestChannel& channel, const ProgramUid& program);
void remove_program(RequestChannel& channel, const ProgramUid& program);
std::vector<ProgramInfo> list_programs(RequestChannel& channel);
std::vector<std::string> explain_program(RequestChannel& channel, const ProgramUid& program);

}  // namespace neap
