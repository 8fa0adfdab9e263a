package waves.agent;

import java.io.IOException;
import waves.agent.hypervisor.Hypervisor;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;

/** Answers a survey's questions about processors. It waits for the hypervisor. */
final class CpuQuestions {
  private CpuQuestions() {}

  static CpuAnswer answer(CpuQuestion question, Hypervisor hypervisor) throws IOException {
    CpuAnswer.Builder answer = CpuAnswer.newBuilder().setId(question.getId());
    if (question.getCpusCount() == 0) {
      hypervisor
          .guestsByCpu()
          .forEach((cpu, vms) -> answer.addNeedsBuilder().setCpu(cpu).addAllVms(vms));
    }
    for (String cpu : question.getCpusList()) {
      answer.addObjections(hypervisor.cpuObjection(cpu).orElse(""));
    }
    return answer.build();
  }
}
